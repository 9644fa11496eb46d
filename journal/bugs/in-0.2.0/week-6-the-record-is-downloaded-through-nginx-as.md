# week-6

Found by an independent tester of a first week by the manual.

**How it showed.** Behind nginx, a download of the record that is cut short ends as if it were whole.

**Cause**, from reading the code of 0.2.0. nginx asks in HTTP/1.0, where a closed connection is the body's proper end. api/search.rs:153 has no other mark. A revoked token and missing history end the body in the same way.

**Fix.** In HTTP/1.0 the file is made first, and sent with its length. To refuse all of HTTP/1.0 would have broken the console's download behind a plain nginx.

**Test.** `first_week.the_record_is_downloaded_through_nginx_as_its_node_dies`.

**Cost.** There, a file of over 16 MB is refused with 413, which says what to do.
