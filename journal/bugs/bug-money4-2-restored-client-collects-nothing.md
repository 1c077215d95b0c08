# money4 2: A restored client collects no allowance

**Fixed.**

- **Found by** an outside test of 30d6a837.
- **How it showed.** With `--json`, and nobody looking at its page, it collected 0 of 10 periods.
- **Cause.** A wallet with no record of allowances waited until something else used its account. A plain start did so only to print the credit.
- **Fix.** A wallet asks at its start if it has no record for this log, or has taken a gift that it has not asked about. That also covers a kill just after a gift, and a lost file. `wallet balance`, and so `wallet restore`, reads the allowances too.
- **Tests.** `a_client_that_has_no_record_of_its_allowance_collects_it_though_nobody_looks`.
- **Cost.** One query that names the account, once, at a random time within a quarter of an epoch.
- **What is left.** A device whose record is older than an allowance that another device took learns of it only when it next uses its account. Asking on a timer would show validators when each account is online.
