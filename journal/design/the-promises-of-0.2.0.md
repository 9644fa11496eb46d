# The promises of 0.2.0

[The list](../../tests/outside/PROMISES.md) was frozen at d77cf73. It was read again against the README, `docs/` and [the changelog](../../CHANGELOG.md) by a model that wrote none of the product.
No row was dropped. These changed.

| Rows | Now | Why |
|---|---|---|
| B21 C5 D7 | A lost or restored disk takes no proposal but NOT isolated until it has been live. Weaker for C5, stronger for D7. | It could not tell a repeat from a new request. |
| B22 O2 O10, new O23 O24 | Observed state shows doubt where it used to guess, and tickets make a repeat exact. Weaker for a repeat with no ticket, and for a backup under an old key. | A guess could hide a saved value in silence. |
| O22 alone | 56 small branches are kept beside the eight. | The limit was raised. |
| O19 T5, new L13 | Silence is `unknown`, which is not safe, and no longer a retraction. | A dark platform's last word stayed believed. |
| L6, new L14 L15 | People can take back the word on isolation, and give it. | Isolating a turbine can switch off its platform. |
| New L16 | A permit lists only its crew. | It listed whoever had a lock on. |
| L10 alone | A passkey frees only from the signing page. | A captured console could misuse a touch. |
| D14, new D24 D25 | A running fleet follows no step of its clocks. | One shared time source could move every deadline. |
| New K8 | There is a way up from 0.1.0. | The two releases share no wire format. |
| C9, new C16 | A thin link is a full member, by way of a host. Stronger: it used never to be live. | A vessel on 64 kbit/s could give no permit. |
| B19, new C17 | A plain read is never out of date. Stronger. | 0.1.0 already promised that, and the check held it, but the list was older. |
| New C15 | Every read that needs a proof can wait for it. | No node is live while rounds are slow. |
| B4 O1 O13, new O25 O26 O28 | A node may take most members on a period. Weaker at such a node, which shows the urgent part of a batch first and agrees a period late. **One on a thin link does so with no setting.** | A thin or dear link can't bring all telemetry. |
| O13 again | A digest can be 12 s behind. Weaker. | Updates that nobody reads are checked in bulk. |
| New O27 | History can be exported. | A historian had no way to fill its gaps. |
| New N1 to N4 | A node uses whatever link it has. | It had one fixed address. |
| New K9 | A failed disk calls nothing new final. | What only its memory held could be lost at a refounding. |
| M13 | Refounding keeps observed state and history. Stronger. | The documents promised it, and the list was older. |
| D12 | Agreed time can be two minutes past the honest clocks while some are unset. Weaker. | A liar can claim to be unset. |
| D18 | A flooder gets 429 while the fleet is ordering. | It got 503, as in a cut. |

## The page

`docs/promises.md` had grown to 7,900 words, by naming every test of each promise. It now has one row for each promise that a user would look for, with the one to three tests that are nearest to it,
and its exceptions under each table. The smaller promises are only in the list. [Its past runs](runs-and-misses-before-0.2.0.md) are here in the journal.

## What the check from outside makes of the new rows

| Rows | Held by |
|---|---|
| C9 C16 | The site `guests`: two vessels on an emulated 64 kbit/s with no setting, under load, whose hosts are killed, paused and cut off. It allows 15 s for "about five". No host lies. |
| C15 | A client at every node of every loaded fleet, and `waits_are_proved`. The older checks of freshness judge its answers too. |
| O25 O26 | The site `interests`, with kills and cuts. |
| O27 | A client at every node, and `exports_are_exact`. The site `historian` exports 50,000 updates with their author dead, and then through restarts. |
| N1 to N4, K9, O28 | Nothing. The check has one network, and `tests/cases` has those stories. |
