# A page that can spend money

**The problem.** A new user's trial found a page with no buttons, in English only. Giving it buttons puts the wallet, seed phrase included, behind a port on loopback.

## Who may act

The page already refused other sites by `Origin` and `Sec-Fetch-Site`, and rebound names by `Host`. That stops browsers, and nothing else: on a shared machine or a phone, any program can send what headers it likes.

| Option | Why not |
| --- | --- |
| A token in each form | Whoever can fetch the form has it. |
| A key in the first link, exchanged for a cookie | Cookies are not kept apart by port (RFC 6265, section 8.5). Any other local server that the user visits would be sent it. |
| A password | One more thing to lose, for someone who already has 24 words. |
| **A key in the query of every link and form** | Chosen. It is in the browser's history. |

Without the key the page is read-only, so monitoring needs no secret. `Referrer-Policy: same-origin` keeps the key out of referrers. `no-referrer` would have made browsers send `Origin: null` with our own forms.

A gift is made by a `POST` that redirects, so that reloading makes no second one, and it runs on a task of its own, so that closing the tab does not cut it short. The record of gifts used to be read and rewritten. Now that the page and a command may give at once, it is appended to.

## Links

Base64 has `-` and `_`, which messengers take for markup. Base32 would also survive a change of case, but is a fifth longer, and only a link's first letter was ever seen capitalised. Base58 is 2% longer than Base64.

Line breaks inside a link must be ignored, so nothing marks its end, and "link. Enjoy!" used to be a damaged link. The reader now joins the pieces after the prefix one at a time until the checksum holds.

## What went wrong

The browser test's attack from another local page succeeded at first. That was the test: its "other page" was one random byte, Chromium downloaded it, and the tab stayed on our own origin. It now asserts where it is.

The page first answered 503 while the client was starting, where requests used to wait in the listener's queue. Scripts that restart a client rely on the wait, so the page now accepts only once it has something to show.

We first opened the browser with the key on its command line, which every user of a Linux machine can read. A review found it, and the browser is now given a private file that redirects.

The translations are ours, and no native speaker has read them. The page says so.
