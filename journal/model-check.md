# Model-checking the pledge and the amnesia guard

## The problem

The [pledge and the voting limits](amnesia-guard.md) change Simplex's voting rules, and had only simulation behind them. An outside review called them the
largest unreviewed risk. The choice was to remove the pledge or to check it. Without it 68 of 100 seeds of `ambushes.rs` fail, so removing it would have meant dropping a fault test.

## The model

`crates/engine/src/consensus/model.rs`, with `stateright`. Simplex's own proof needs only that no honest validator contradicts itself within a view, so the model has votes and
no blocks. One validator restarts from any subset of its journal. The engine's own functions decide what it may then sign, and when a held vote may leave.

| Validators | Liars | Views | Safeguards | States | Result |
| --- | --- | --- | --- | --- | --- |
| 4 | 0 | 2 | all | 22,699,683 | no contradiction, no halt |
| 7 | 1 | 1 | all | 192,177 | no contradiction, no halt |
| 4 | 0 | 1 | no pledge | | a contradiction |
| 4 | 0 | 1 | no limit on votes for blocks | | a contradiction |
| 4 | 0 | 1 | no limit on votes to skip | | a contradiction |
| 4 | 1 | 1 | all | | a contradiction: a liar and a lost disk are `f + 1` faults |

So each of the three rules is needed, and the documented bound is tight. The check found no bug. It runs with the tests, in about two core-minutes.

The first model had 84 million states for two views. It let a restarted validator both collect its peers' claims and wait to be greeted; choosing one at the restart loses no behaviour that leads to a vote.

## The argument, for any size

Let `q = n - f`. A vote to finalize view `v` leaves only when `q - 1` peers have pledged a view `>= v`. A restarted validator votes only when `q - 1` peers have answered.
Among its `n - 1` peers those sets share `2(q - 1) - (n - 1) >= f` members. The lost disk is one fault, so at most `f - 1` of them lie, and one reports `v` or more. The limit
on votes for blocks is the same argument, with the certificate that let the validator enter the view.

## What it does not cover

A validator that votes within its limits and is greeted afterwards keeps its limits for the era, and the model treats it so. Changes of committee, and the code that carries claims and pledges
over the wire, are covered by the simulation only.
