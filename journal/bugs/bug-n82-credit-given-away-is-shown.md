# N82: A running client shows credit that a command has given away

**Fixed.**

- **Found by** a tester of the user's commands.
- **How it showed.** After `wallet gift 20GB`, `/v1/status` gave 20 GB too much for 6 epochs, 3 times of 3. So did `tollgate status` and the metrics.
- **Cause.** An idle wallet reads its account every 6 epochs, and nothing told it of a command's payment.
- **Fix.** Every payment is in the history before it is sent, and again when it ends. Before any answer, the client's server looks at that file's length. If it has changed, the balance is unknown until a reading that began afterwards, and the request waits up to 3 s for one. Asking for `/v1/status` also has the account read every 10 s, as the page does.
- **Tests.** `a_running_client_does_not_show_credit_that_a_command_has_given_away`.
- **Cost.** One `stat` for each request, and one reading for each payment. A client whose status is polled reads its account more often. A payment by another machine is still seen only at the next reading.
- **Tries at breaking it.** Only the test, which is the tester's case.
  A tester broke it with a payment that ran after its command was killed, and with a prober's page: [N112](bug-n112-pending-payment-shown-as-credit.md).
