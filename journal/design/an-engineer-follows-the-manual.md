# An engineer follows the manual

## The problem

The engineers' pages had just been rewritten by readers who knew the code. A model that had not seen the code followed each page on real processes, to find the steps that were missing or wrong.

## The trial

The package was built by `scripts/build-deb` from debug programs, and unpacked into a folder. Four to eight nodes ran in one network namespace, with no delay on their links, on a machine whose load was 90 to 280.
Each node had its own folder and ports. **`apt`, `sudo`, the user `tidewatch` and systemd were not used**, so the manual's new sentences about who may read which file come from reading the units.

| Task | From the page alone? | What was missing or wrong |
|---|---|---|
| Found a fleet with a register | Yes | `new person` asks for a passphrase too. `fleet found` gives no warning if no controller has a key. |
| HTTPS | Yes | The bridges' services can't read the file that the page named as `TIDEWATCH_CA`. There was no word of `.pfx` or DER files. |
| MQTT and Sparkplug | Yes | The reader had to work out the broker's access list. The list that worked is now on the page. |
| OPC UA, with SCADA | Yes | Only the reference said that a new, unreached source stops reports for other turbines. |
| Admit four members, remove one, change a key, set the time | Yes | The page said to draft a refused motion again, although the same file served. |
| Restore a backup, lose `data/`, lose everything | **No** | See the first fault below. The backup also leaves out the bridges' settings and certificates. |
| Refound without three of seven, then readmit a dark survivor | Yes | Two sentences were wrong. A proof that was saved earlier needs the *old* genesis file. With a register, nobody needs to hand over the lost members' lockouts. The stewards also need the new genesis file, or their approvals do not count. |
| On the demo: the MQTT page's first section, and readmitting a member that had equivocated | Yes | The readmitted member was still played by the lab's program, which we did not stop. |
| Prometheus | Yes | The page asked for an alert and did not give it. |
| Interests | Yes | |
| A client that writes, reads, streams and signs a draft | **No** | The pages gave neither the parameters nor the shape of a read of values or history. They did not say that `fleet` is signed as bytes. `bucket=30`, guessed from the command's option, was silently ignored. A stale reading keeps `"quality": "good"`, which no page said. |

Not tried: passkeys and phones, Alertmanager and Grafana, second uplinks, LANs, the router's script, wrong clocks, a full disk, and hardware tokens. A second copy of a running node was reported as a twin, and had not been expelled after 40 s.

## Plants and files that misbehave

Another node was polled five times a second. In no case was a turbine safe for longer than the manual allows.

| The fault | Until the turbine was not safe |
|---|---|
| MQTT: `false`, a truncated `true`, a doubled field, UTF-16, `0`, Python's `False`, NULs, or `false` at a topic in lower case | 0.2 s |
| MQTT: an empty message, or a bad quality | Under 2 s |
| MQTT: a `false` while the bridge, the node or the broker was killed | Under 0.5 s after the restart |
| MQTT: a retained `true` from a dead plant, and a restart of the bridge | 0.2 s |
| MQTT: the broker hangs | 9 s |
| MQTT: the plant falls silent, with a right clock or a clock 28 s fast | 28 s |
| OPC UA: a brief `false`, also while the bridge was paused; a Bad status; a failed, renamed or killed server | Under 1 s |
| OPC UA: the server hangs, or the bridge is killed | 6 s, or 9 s |
| A `false` that only one node had, lost with that node's disk and the bridge's notes. The backup was restored, and the plant repeated its old `true`. | Never safe in the 40 s that we watched |

An old `true` that was repeated after a `false` never counted. Registers with a byte-order mark, CRLF, semicolons and decimal commas, UTF-16, a `sep=` line or blank rows were all accepted. So were keys, cards, motions, settings and PEM files as Notepad saves them.

## Two faults, both mended

1. **An operator could not report isolation after a lost disk.** If the turbine had ever been reported NOT isolated, the report was refused as `superseded`. The help said to read the position from `tidewatch lockouts`, which did not print the position while the isolation was unknown. The command now prints it.
   The case is `lockouts_prints_the_position_that_a_manual_report_needs_after_a_lost_disk`.
2. **`{"value":1,"Quality":"Bad"}` was shown with no mark**, because the bridge knew only `quality`. The bridge now finds that field in any case. We left `Timestamp` alone: a time with no zone is malformed, so readings that work today would have turned bad, and an undated reading is already marked `age_unknown`.
   The test is `a_bad_quality_is_read_whatever_the_case_of_its_field_name`.

We left two trifles. A command aborts if it has an error to print and its standard error is a closed pipe. A token that begins with a byte-order mark gives `failed to parse header value`.

## The first build

Each figure is from one run in a fresh clone of 103d4e99, held to four cores by `taskset`, with the libraries' sources already downloaded. The machine's load was 90 to 280, and other work shared those cores.

| Step | By the clock | Processor time |
|---|---|---|
| `scripts/demo`, until all 13 nodes were live | 223 s, of which the build took 215 s | 465 s, of which the build took 453 s |
| `scripts/test --quick --no-run` | 561 s | 1,257 s |
| `scripts/test --quick` after that: 788 passed, 2 ignored | 121 s | 236 s |

The demo's build takes a quarter of the 30 minutes of processor that [the release build took](what-the-build-saves.md#a-quick-first-build). The quick tests meet their goal of five minutes after the build. The slowest program among them is `ledger_size`, at 53 s.
