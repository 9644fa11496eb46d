# What the console may say

A tester with a real browser found 23 faults in which the ledger was right and the person was misled. They were of four kinds.

## A request ends in an outcome that its person sees

Only an open dialog followed a request, so a reload or *Close* lost its end. Now `requests.js` notes each request under its
idempotency key before it is sent, and follows it until its end has been shown. `outcome.js` has the words for both.

| Option | Why not |
|---|---|
| Keep the notes in `localStorage` | It outlasts the tab, but each tab would call unknown what another's dialog has in hand. Taking up the token's pending proposals covers most of the difference. |
| Let the signing page send the signature | It would need a node's address and token, and it must hold nothing of any fleet. |
| Let a reloaded console take the signature | A closed tab would still lose it, so the page needs an acknowledgement anyway. With that, signing again is enough. |
| Always have NOT isolated signed | Someone with no passkey at hand could not stop the work. |

## What the node doubts is shown

The page dropped `current` of alarms, `incomplete` of values and the detail of `sent_unsaved`. Each is now shown where its subject is.

## Nothing that protects a person is cut off

Alarms that name everyone can be taller than a phone. Pinned whole they leave no room to act, and in a scrolling box they are hidden,
which was the fault. So they are pinned up to 30% of the screen. Past that they scroll with the page, under one pinned line that names each kind.

## A permit is a past fact

The offline checker knows only when the lockout last changed. The node's time of checking could be added to the code, but nobody signs it,
and the checker would vouch for what anyone can type. So the five minutes run from the signed time, and err towards a live node.
