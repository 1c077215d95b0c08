role = client
connected = Connected
not-connected = Not connected
not-joined = Not joined yet
not-running = The program is not running
copy = Copy
copied = Copied
back = Back
none-yet = None yet.
translation-note = This translation has not been reviewed.

## Joining

join-title = Join a network
join-hint = Paste the invitation that a friend gave you. It begins with “tollgate:”. Pasting the whole message is fine.
join-link = Invitation
join-restore = I have a seed phrase from another device
join-phrase = The 24 words
join-button = Join

## What is wrong, and what to do

no-credit = Your credit has run out.
credit-locked = { $amount } of your credit is prepaid at relays that cannot be used now. It comes back by about { $date }.
low-credit = Your credit is running low.
credit-advice = Ask a friend for a gift now, or have credit sent to your account, which is shown below.
no-relay = No relay is answering.
no-relay-advice = Check your internet connection. If it works, the relays that you know may be blocked: ask a friend for a new invitation, and paste it under “Add credit”. Your credit is safe.
restarted = Your relays say that the network was restarted.
restarted-advice = Get the network’s new file from those who run it, and start Tollgate with “--network” and that file. Your credit and your invitations are still good.
upgrade-advised = There is a newer version of Tollgate. This one still works.
upgrade-due = This version of Tollgate may stop working on { $date }.
upgrade-overdue = This version of Tollgate is too old for the network.
upgrade-advice = Get the new version from where you got this one, or from a friend. Your credit and settings stay as they are.
went-back = The ledger has lost payments that it had confirmed.
went-back-advice = Your latest transfers may have been undone, so check your credit.
rivals = Two groups each claim to run this network, so Tollgate follows neither.
rivals-advice = Ask someone you trust for a new invitation, and start Tollgate with it. Your credit is kept.
locked = This page is read-only.
locked-advice = To make changes, open the link that Tollgate printed when it started.

## The main page

credit-left = Credit left
credit-unknown = not known until the network has answered
credit-carries = at most; it carries about { $bytes }
credit-carries-range = at most; it carries about { $most } through one relay, or { $least } through two
credit-too-little = too little to open a channel
credit-free = at most; only { $amount } of it is free now
spent = Spent lately
spent-fees = and { $fees } in fees for new channels
connections = Open connections
connections-failed = failed since starting: { $failed } of { $all }
relays-known = Relays known
relays-avoided = avoided for now: { $count }
use-title = Use it
use-hint = Put one of these in your browser’s or app’s proxy settings. Let the proxy look up names.
use-socks = SOCKS5 proxy
use-http = HTTP proxy
use-pac = Automatic configuration (PAC)
spending-title = Spending
spending-hint = Each byte costs one byte of credit at each relay that carries it, so two relays cost twice as much. A new channel costs { $open }, and learning of more relays costs { $pass }.
spending-series = Paid for
paths-title = Relays in use
paths-hint = Each site stays on one path. New sites go to the path that delivers best.
path-relays = Relays
path-health = State
path-price = Price of 1 GB
path-speed = Speed
path-delay = Delay
path-prepaid = Prepaid
health-good = good
health-poor = slow
health-unfunded = topping up
health-silent = not answering
where-title = Where your credit is
where-hint = It moves between these by itself. Only what is in your account can be given away. What another device with your seed phrase has spent may not be counted yet.
where-place = Where
where-amount = Credit
where-account = In your account
where-notes = In anonymous notes
where-channels = Prepaid at relays
where-returning = Coming back from relays
account = Your account, for whoever sends you credit
channels-title = Payment channels
channels-hint = Each prepays one relay. What is not used comes back.
channel-relay = Relay
channel-used = Used
channel-deposit = Prepaid
channel-until = Open until
channel-closed = closed

## Actions

redeem-title = Add credit
redeem-hint = Paste a gift or an invitation. An invitation also tells Tollgate of more relays.
redeem-link = Gift or invitation
redeem-button = Add
redeem-done = Done. Your credit is now { $amount }.
redeem-done-unknown = Done. Your credit is not known until the network has answered.
invite-title = Invite a friend
invite-most = You can give up to { $most }.
invite-hint = Giving costs a fee of { $fee }. Leave the amount empty for an invitation with no credit.
invite-amount = Credit to include, in GB
invite-button = Make an invitation
invite-made = Your invitation
invite-made-hint = Give it to one person only. Whoever uses it first gets its { $amount }, and could block its relays. To take the credit back, paste it under “Add credit”.
invite-qr = The invitation as a QR code
detour-title = If relays are blocked
detour-hint = When no relay answers, Tollgate asks a mirror for new ones. Add a mirror that you were given, or the proxy of another tool that still works. Neither can read or change what it carries. Leave the box empty to remove the proxy.
detour-address = Mirror or proxy
detour-button = Save

gifts-title = Invite many
gifts-hint = Each link costs a fee of { $fee }. One name is paid for once, so if this is interrupted, send the same form again.
gifts-made = Your links
gifts-made-hint = Click a name for a spreadsheet of its links, with their labels and which were taken.
gifts-name = Name
gifts-count = Number of links
gifts-taken = Taken
gifts-waiting = Waiting
gifts-returned = Returned
gifts-expires = Expires
gifts-actions = Actions
gifts-refresh = Get new relays
gifts-reclaim = Take back the rest
gifts-confirm = Yes, end these links
gifts-kind = Kind
gifts-invitations = Invitations, for newcomers
gifts-gifts = Gifts, for those who have joined
gifts-volunteers = Volunteers’ links, which lend a relay its stake
gifts-amount = Credit in each, in GB (not for volunteers)
gifts-labels = Or a label for each link, one on each line
gifts-days = Days until they expire (empty for never)
gifts-button = Make the links
backup-title = Back up
backup-hint = These 24 words bring your credit back on another device. Write them on paper. Whoever has them has your credit.
backup-button = Show the words

## Why an action failed

failed = That did not work.
error-link-kind = No Tollgate link was found in that text. Copy the message again.
error-link-damaged = Part of the link is missing or was changed. Copy all of it again.
error-link-several = That has more than one link. Paste them one at a time.
error-link-version = That link needs another version of Tollgate. Update the program, or ask for a new link.
error-gift-spent = Someone has already taken that credit, or it has expired. Ask for a new link.
error-gift-unconfirmed = That link is empty. This wallet was cut off while taking its credit. If it got the credit, that is already in your balance.
error-foreign = That invitation is for another network. If your network has been restarted, keep the invitation, get the new file from those who run the network, and start Tollgate with “--network” and that file.
error-restart = That invitation or its relays say that the network was restarted, and a false restart could take your credit. Get the network’s file from those who run it, not from whoever sent the invitation, and start Tollgate with “--network” and that file. Keep the invitation: its credit is still good.
error-detour = That is not the address of a mirror or a proxy. Write it like https://example.org/path or socks5://127.0.0.1:9050
error-unanswered = None of the invitation’s relays answered. Check your internet connection and try again, or ask for a newer invitation.
error-phrase = The seed phrase is not right. It has 24 English words; check their spelling and order.
error-other-wallet = This device already has another wallet. Start Tollgate with “--dir” and a new folder.
error-amount = Type a number of gigabytes, such as 0.5 or 2.
error-too-much = That is more than your account can give. Choose a smaller amount.
error-name-used = That name has been used for other links. Choose another.
error-form = Correct the form: { $reason }
error-other = Look at your credit, and try again in a minute. The reason was: { $reason }
