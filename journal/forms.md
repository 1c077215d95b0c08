# One mechanism for every form

## The problem

Three pages have forms that move money or change settings, and each had its own guard. The client's invitation form knew a second click by a nonce and a 2 s timer. The relay's kept a map in memory. The earnings page kept a file, `is_outdated_form`. The Limits, TUN and detour forms had nothing.

Two outside scripts showed the gaps on a99c1319. Reloading an invitation form whose answer was lost paid 4 GB for a gift of 2 GB. Reloading an old Limits form ended a pause. Before that, [N210](bugs/bug-n210-two-clicks-two-gifts.md), [trades 3](bugs/bug-trades-3-relays-page-gives-twice.md), [copies 1 and 4](bugs/bug-copies-1-and-4-old-forms.md) had each been fixed in one form only.

## The choice

`tollgate_web::form` draws, receives and answers all 12 forms. A form has a random id, and a hash of the settings that it could undo. A submission is named by a hash of its id and its fields. The last 256 results are in `data/forms`. Payments take that name as their id, so losing the file pays nothing twice. Every answer is a redirect.

A new form cannot go round it. `Form::settings` has no default, the server hides a form's body from every other handler, and a test fails if any other file draws a `method="post"`.

## Options

Only the chosen one was built, so the others have no numbers.

| Option | Why not |
| --- | --- |
| Redirects alone | A lost answer has no redirect, and that was the case that paid twice. |
| One token a form, spent by its first use | The Back button and a mended address would be answered with the first result, or refused. |
| No file: ids in the ledger, and a hash of the settings | A setting that is changed and changed back lets a repeat through. A form that took over another's unfinished gift would pay anew after a restart. |
| A counter that each save raises | An editor raises no counter. The file's time would, but a comment would then outdate every form. |
| Refuse a POST with no hidden fields | Scripts post to `/` and `/redeem`. A browser always sends the fields, so nothing is gained. |
| Run every form to its end | An invitation whose tab was closed in a halt would be paid and acknowledged, unseen, and the next form would pay again. So that one form stops with its browser, and the next takes its gift over. |
| Count every swap as a setting of the earnings page | A standing order's own sale would make "Keep them" outdated. Only sales that a form can call off count. |

## What was wrong at first

- The old rule took the same form, 2 s later, for the Back button and a second friend. No timer can tell that from a reload. Now it shows the first link and says so, and the page's script reloads a page that comes back from the browser's memory.
- The script that disabled a clicked button looked like one more trick to delete. The notice "Joining" hung on it, by a style rule. A class on the form does that now.
- A sale that had begun first left its form empty, so "Sell whenever there is this much" could not be pressed next. An existing test found that.
- One test sent a form from before a pause, and waited for the pause to end. It now expects a refusal, and then uses the new form.
- A failed form is drawn again with what was typed. With a fresh hash, that would have let old values through, so a failure's page drops them once the settings change.

## What is left (reasoned, not run)

- The check and the change are not one step for another process. A command that changes the standing order while a form waits for the chain's node may be overwritten by that form.
- The key is new at each start, so a real tab from before a restart is sent to the read-only page, or gets 403. Both pages show the last invitation to whoever has the new link.

## Zero for unknown

After a restart in a halt the client showed "Spent lately 0 B". The first guess was that it took an unknown epoch for 0. It did, but the test still failed with that mended: the epoch was known there, and the record was not borne out. The tile now waits for the ledger, as the balance does. Reading the other pages for the same fault found the prober's stake, earnings and probes, the pay of a relay with no record, the witness's block, the explorer's last epoch, and the exchange's `credit` metric. Each now shows "…", or is left out. Only the client's case has a test.
