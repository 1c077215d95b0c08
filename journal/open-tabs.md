# How an open tab knows its node

**The problem.** A page fetches its own address every 2 s, and any local user can take that port once the node stops ([J94](bugs/bug-j94-open-tab-trusts-its-port.md)).

| Option | Verdict |
| --- | --- |
| Stop for good at the first failed poll | A stranger who binds within 2 s causes no failure, and a paused node would lose its tabs. |
| One secret for each start, in the page | This was the first plan. But any local user can fetch the page while the node runs, and read the secret. |
| An id and a proof for each page, with one key for the process | The client has two listeners, and replaces one when it follows a restart. A stranger at the old one could have the other compute the proof. |
| A key that is kept on disk, so that tabs outlive a restart | A stranger who hears an id in one outage gets its proof afterwards, and uses it in the next. |
| **An id and a proof for each page, with a key for each listener** | Chosen. An id reaches a stranger only when its key is gone. It needs no `crypto.subtle`, which a page at a LAN address does not have. |

Checking the polls was not enough. Pages of forms did not poll at all, and they are where gifts and seed phrases are typed. A hidden tab does not poll either. So each link and form waits for one
proven answer, and is then repeated.

**What is left.** A reload, a bookmark or the Back button loads whatever has the port, which is ordinary phishing. A browser with scripts off checks nothing. The node may die, and its port be
taken, in the millisecond between a check and its click. A page that is opened as `localhost` could be relayed by a stranger who listens on `[::1]`; the links that nodes print have an address.
