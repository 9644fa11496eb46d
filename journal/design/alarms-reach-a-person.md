# Alarms reach a person

## The problem

In a trial of a week's operations, a plant said NOT isolated with three people aboard. The console turned red in silence, and its tab still read "Live". Prometheus paged with no turbine and no name,
since `/metrics` takes no token. Nobody could say "I have it". An alarm was only a reading of the present: it had no beginning, no end and no owner.

## The design

Each node has an *annunciator* (`api/annunciator.rs`), a function of what the node sees once a second. It keeps the last occurrence of each cause, and saves that in `alarms.json`.
The stream, the console, the notifier and the metric `tidewatch_alarm_new` all read it. It replaced the metric's own record of new alarms.

**Only the node ends an alarm, and only on proof.** It must be sure of its alarms, and have heard the fleet since the cause went. The notifier and the console keep no state that matters, so their restarts lose nothing.

### What an acknowledgement names

It must count at every node, and for one occurrence alone. But nodes agree on no occurrence of a silence.

| Option | Result |
|---|---|
| Sign the cause's id. | One signature would silence every later NOT isolated under that lockout. |
| Put the retraction's position in the id. | A pending NOT isolated has none, so each would page twice. A dark vessel has none at all. |
| Order each alarm as a decision. | It fails in a cut, where it matters most. A storm would also fill the order. |
| Count any signature that is dated after the node raised the alarm. | A slower node would miss a quick signature. With slack for that, a signature covers the next occurrence too. |
| **Sign the id and the time at which the signer's node raised it.** | Chosen. Each node applies that to the occurrence that it had then, within 30 s. Between two occurrences it takes the nearer. In doubt it pages again. |

The first version let a node that was away while an alarm ended and came back see one occurrence, and we took that for a limit. It was [a wrong answer, and is mended](../bugs/in-0.3.0/an-acknowledgement-covers-the-next-alarm.md).

### What a cut-off node pages for

It raises what its own order and its pending NOT isolated show, and no silence: to a cut-off node every vessel is dark, which would be one page for each crew. The notifier posts one `blind` notice instead.
A node that is catching up raises only what is pending there, since its ledger passes through alarms that ended long ago.

### Alertmanager

Alertmanager resolves an alert that is not sent again, so a notifier's death would read as "ended". Each alert therefore ends a year ahead, until the notifier ends it.
That end is dated ten minutes back. By our recollection of its rule for merging, an end that is ahead of Alertmanager's clock loses to the later one; we did not test with two clocks.
An acknowledged alarm must stop paging and must not read as over, so there are two alerts.

### The console polls

A stream would hold one of the browser's six connections to the node for each open tab. The page reads `/v1/alarms` every second anyway.

## Tests

`tests/cases/alarm_pages.py` plays the notifier on real processes: a cut, a pause, a kill and a lost disk of its node, and Debian's Alertmanager 0.25. The first post came 0.2 s after the NOT isolated was final, and 300 alarms were all posted within 0.4 s of the last (one run each, on loopback, on a busy machine). A case of `console_cases.py` listens to the page's sound in Chromium, and acknowledges with a virtual passkey.
No real ntfy, chat service or loudspeaker was tried.

The first console had two more buttons in its header. At 320 px they took a third of the screen, so the tab's count replaced one, and *Silence* floats on a phone.

## What a second reader found

An acknowledged alarm stayed acknowledged when a further person locked on, so nobody was paged for that person. That now begins a new occurrence. A stray lock's page also named the crew that was sent, which is not the stray's, and now names none.
