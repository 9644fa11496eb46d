# bridges-4: a Sparkplug template's historical value replaced the live one

**How it showed.** A tester sent a template as historical, as bad and as null. Each time its member showed as good and current.

**Cause.** The members were read by themselves, without what the template said.

**Fix.** A member takes its template's time unless it has its own, is historical or null if either is, and has the worse quality of the two. A null or a poor quality is also given to the members that the message leaves out.

**Tests.** The cases `sparkplug_historical_template`, `sparkplug_template_of_bad_quality` and `sparkplug_null_template`.

**Cost.** Such a member stays poor until it is next sent.
