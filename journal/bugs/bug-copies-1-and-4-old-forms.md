# copies 1 and 4: An old form calls off a corrected sale, or brings back a replaced node

**Fixed.**

- **Found by** an outside test of the fix for [absences lead 3](bug-last-leads-on-pay.md). Both are older than that fix.
- **How it showed.** A "Sell now" with a wrong address failed for want of gas. The owner added gas and sold to the right address. Reloading the first answer then called that sale off, and the wrong address got the tokens. And reloading a standing order's answer brought back the chain's node that she had replaced.
- **Cause.** "Sell now" knew an old form only by its swap, which a failed one lacks. The guard on standing orders compared the order, which names no node.
- **Fix.** Every form of the page passes one check, before anything is changed. It is noted by all its fields. If it comes again after another form, a standing order or a swap, it changes nothing: it is told what it did before, or is refused. A double click, and a reload straight after a failure, still work.
- **What failed (finals 2).** A reloaded form whose change of node had failed was told "Saved", if the standing order had begun a sale meanwhile. It is now refused, unless its node is the one in use.
- **Cost.** An old form that failed needs its button pressed again. Each form reads the folder's swaps once more. A form with no id is not checked. If a command has changed only the node, reloading the newest form still brings back that form's node.
- **Tests.** `on_anvil_an_old_form_that_failed_calls_off_no_later_sale_and_brings_back_no_node`, and the finder's three cases on the real programs.
- **Later.** [One mechanism for every form](../forms.md) replaced that check, and counts a change of node by a command. The same fault let an old Limits form end a pause: `an_old_limits_form_ends_no_pause_that_the_page_or_an_edit_of_the_file_has_begun`.
