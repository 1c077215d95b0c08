# P11: An old or empty disk, or a second copy, gives a wrong balance as a fact

**Fixed.**

- **Found by** the check of the promises.
- **How it showed.** With its data wiped, `wallet balance` was 268 MB short, and in an outage the status showed 0. After a restart a wallet still counted 256 MiB of notes that a copy had spent, and a new prober's page showed no credit (K22).
  After a first fix, `wallet balance` still counted an old file's spent notes and channels, and a key with no data and an empty account missed what it had parked over a year before.
- **Cause.** Every figure came from the record, whether or not the ledger had borne it out. And "this key was used" was read from the account's nonce, which the ledger forgets.
- **Fix.** Pages, metrics, `status` and the greeting show `Wallet::known_balance`, which is `None` from the start until the wallet has looked ahead, read its channels and one-time accounts, and exchanged the notes that it started with.
  `wallet balance` (`wallet/src/inspect.rs`) takes the file of a running wallet once that holds the lock `wallet.checked`. For any other file it asks the ledger about the notes, channels and one-time accounts.
  A record that has missed a void generation is always recovered, unless the client has just made its key. A prober reads its account after bonding.
- **Tests.** `an_old_or_empty_folder_gives_no_balance_*`, `a_balance_does_not_go_on_counting_*`, `an_old_file_*` (two), `an_empty_folder_finds_what_an_emptied_account_parked_long_ago`, `a_command_*` (three), `a_new_key_does_not_search_*`, and both tests in `histories.rs`.
- **Cost.** `/v1/status` answers 503 for up to 4 s after a start, and throughout an outage that a client starts in. A start after a kill exchanges all of its notes, and its first opening waits for that, as after a clean stop.
  With no client running, `wallet balance` takes about 4 s, and its timing can link the account to the open channels, as a start's can. With one running it may wait 30 s, and asks about none.
  On a network that is over a year old, a key with no record needs a start or `wallet restore` before `wallet balance` answers.
  No wallet can know of traffic that the ledger has not heard of, and a running one learns of a copy's spending only later ([limits](../wallet-machine.md#the-wallets-smaller-limits)).
- **Tries at breaking it.** The random histories broke two cheaper fixes. Exchanging only the oldest note of each size misses a copy that lost that exchange and spent the next note. And finding a clean stop's parked notes untouched does not show that its channels are.
  A tester ran 93 random steps of kills, old and wiped folders, pauses and sends. None of about 12,300 balances jumped by over 12 MB, and restores matched. That tester found the changed tests stricter.
  A tester broke it with a copy of a running client's folder, whose notes it showed to validators ([N111](bug-n111-copy-shows-live-notes.md)), and with a restore beside a running client ([N114](bug-n114-restore-beside-a-client.md)).
