# week-6

Found by an independent tester of a first week by the manual.

**How it showed.** Behind nginx, a download of the record that is cut short ends as if it were whole.

**Cause**, from reading the code of 0.2.0. nginx asks in HTTP/1.0, where a closed connection is the body's proper end. api/search.rs:153 has no other mark. A revoked token and missing history end the body in the same way.

**Open.** `week_cases.the_record_is_downloaded_through_nginx_as_its_node_dies`.
