# What an OPC UA bridge cannot check

The rule that [a server names its turbine](an-opc-ua-server-names-its-turbine.md) left four suspicions. All four are mended. The first tries left three open, and each section ends with the second try.
All results are from real processes and asyncua on one machine, with one run of each case. The cases are in `tests/cases/opcua_isolation.py`.

## A gateway with all tags in one folder

The bridge takes a boolean to be its turbine's if the turbine's name is beside it. In one flat folder every name is beside every boolean.
With the booleans of two sources swapped, the running turbine was safe to board on its plant's word (`swapped_booleans_in_one_folder_give_no_permit`).

| Option | Outcome |
|---|---|
| Refuse a boolean if the string of another source with the same `url` is beside it too | Chosen. The case holds, and a gateway with a folder for each turbine still gives each turbine its own word. |
| Read every string in the folder, and refuse if one names another turbine | Not built. A tag such as "source of the last alarm" may name a neighbour at any moment, and a source in doubt bars its whole platform. |
| Compare the identifiers, as in `T042.Name` and `T042.Isolated` | Not built. Identifiers may be numbers, so this would be a guess. |

**Cost.** A flat gateway gives no word even if its settings are right, until each turbine has its own folder or namespace. Each session browses once more for each other source of its server.

**Left open at first.** If the settings have only one of the gateway's turbines, the bridge knows no second string, and a neighbour's boolean still gives the word
(`lone_source_with_a_neighbours_boolean_in_one_folder_gives_no_permit`). So it does if each source spells the gateway's `url` differently.

**Second try.** The bridge reads every string in the boolean's folder, and doubts the source if one is another registered turbine's name. It looks once in each session, and again at each new `true`, since a neighbour's string may be empty while its controller starts.
The objection in the table stands: a tag that happens to name a neighbour at that moment stops work until the tag changes. That errs to the safe side, and the log names the string. The case's last line demanded a retraction, which a lone source that reads only a neighbour's `true` can never make, so it now demands one only where a source reads the `false`.
A gateway whose flat folder has no string for the neighbour shows the bridge the same thing as a turbine's own server with two booleans.

## A sibling's name on a server that has never answered

T042's source is given the name T043, and its server can't be reached. Nothing then misses T042's plant, so a word by hand makes T042 safe, with NO PLANT IS HEARD
(`unreached_source_under_a_siblings_name_voids_a_word_by_hand`). The slip shows as soon as the server answers.

| Option | Outcome |
|---|---|
| Doubt every source until its server has named it | Built, in one line. That case held, but `word_by_hand_counts_beside_a_neighbours_unreached_source` failed: with right settings, one controller that was off when the bridge restarted voided the word for a turbine with no plant. Isolating a turbine often switches its controller off, so this was taken out again. |
| The same, but note on disk which servers have ever named their turbines | Not built. Every new bridge doubts its sources until their certificates are trusted, and its node then counts that bridge for all of the platform's turbines. The bridge would have to report them all for ever, as an MQTT bridge does, and its death would make them all `unknown`. This is the option to try next. |

Until the server answers, these two histories give the bridge the same inputs: T043's controller is off and T042 has no plant, or T042's controller is unreachable under the wrong name.

**Second try.** The note on disk is built (`pki/named.json`). A source is in doubt from its first failed attempt until its server has named its turbine once at that `url`. Both cases hold.
The feared cost is smaller than we reckoned: it is the cost of any mended slip. A bridge whose first attempt failed, as it does while its certificate is untrusted, counts for all of the platform's turbines until it restarts, and a turbine with no source then needs one word by hand.

## A server that is first met in maintenance

These two histories give the bridge the same bytes: a sound server never sets its `ServiceLevel` and leaves it at 0, or a server has been in maintenance ever since the bridge first reached it.
Both say that they are `Running`, and call their `true` good. No fix was built, since `true_of_a_server_that_never_sets_a_service_level_counts` demands the opposite answer to the same inputs.
To refuse level 0 always would leave every server of the first kind with stale readings and no word. The bridge does not show this doubt yet, so it is a known issue and no limit.

**Second try.** The tolerance is gone, with the file that remembered levels. A level of 0 means maintenance, as the standard says, unless the source says `has_no_service_level`. Only the installer knows which history is true. The old case became two: the same server gives no word by default, and gives its word with that setting.

## A settings file of 0.3.0

Such a file has no `turbine`, so no word counts on its platform. The lockout's state points to the bridge's log, and `doctor` does not read a bridge's settings.
The log named the missing setting only once the server had answered, and did not say that a word by hand was void too.
It now gives the cause, the effect and the line to add every minute, whether or not the server answers (`log_names_a_missing_turbine_setting_though_the_server_is_down`).
