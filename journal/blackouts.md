# Seeing a blackout

## The problem

An outside test cut every user off for 7 minutes, and no alert fired. No validator's metric counted bytes, pay or blocked relays, and nothing told countries apart.

## Where the signal comes from

| Option | Verdict |
| --- | --- |
| The bytes of settled epochs | They are exact, and are now metrics. But they come up to 20 minutes late. |
| Receipts as they reach the log | Most come in an epoch's last 40 s. And relays submit channels that have gone quiet, so a blackout begins with more receipts. |
| A field in the heartbeat | That is the descriptor, which users are dealt. It comes every 2 minutes, and every validator verifies it. |
| Scraping the relays | Volunteers' metrics are on their own loopback. |
| **Each relay reports to one validator every 30 s, and validators exchange their sums** | **Kept.** With 40,000 relays and 31 validators, each verifies 43 reports a second (a model). Only one sees a relay's countries. |

A relay with no users sends nothing, and nor does a validator with no reports. Validators first asked each other for their sums, and with short epochs those messages made a simulated committee that can send 50 a second pay after 37 s instead of 15. If its validator fails, it reports to the next, and may count twice or not at all for a minute.

## Probes

We first meant to leave out connections that had claimed a prober's priority. But a prober shows that claim only if it reads low, and otherwise looks like a user until its epoch settles. Probes go on in a blackout, and on a small network they are most of the traffic.

So a channel counts only once it, or its connection, has been fetching for twice a probe's window, which is 98 s, from its first 64 KiB on. We first went by a connection's age, and a devnet with probes alone then showed up to 77 Mbit/s, since probers connect at a random time before their turn. The same run now shows 0. Its earlier bytes then count too, so a relay's first report is too high. Users whose channel and connection both last less than that are missed.

## The alert

`UsersCutOff` fires when the traffic, or the number of relays with users, has been under a quarter of its lower quartile for 2 minutes. A mean would fire after each burst, and a fixed floor fits one size of network. The quartile of the last 30 minutes follows the hour of the day, and that of the last day keeps the alert firing.

At first that was all, and an outside test saw the alert clear after 6 hours, when the blackout had become the day's lower quartile. `CountryCutOff` had the same fault.

| Option | Verdict |
| --- | --- |
| A longer window | It only moves the limit, and a growing network's quartile lags. |
| Keep the threshold that fired until usage is over it again | A burst or a false report of 23 minutes would leave the alert firing for good. And one hour with users would forget the usual level. |
| **A recording rule keeps the day's quartile until usage and that quartile are both back to a quarter of it** | **Kept.** It takes 18 hours of false reports to raise that, or most of Prometheus's first 3 hours, before which nothing is kept. It needs no new Prometheus, and outlasts a week's outage of it. A real and lasting fall fires until the series is renamed. |

That was run only in `promtool`.

Nothing checks a report. One relay can hide a fall in the sum, but not in the number of relays. It can cause a false alert by reporting too much for 23 minutes and then stopping. A validator can do both. A network with a handful of users also fires it when those stop together.

One run on a devnet had 10-minute epochs, 3 relays, 3 users who fetched 1 MB at random moments, and Prometheus with the shipped rules. In 21 minutes of use, across two epochs' ends, the alert was never pending. It was firing 180 s after the users were frozen, and for 6 minutes, since Prometheus had only those 21 minutes to compare with. That run had no probes.

## Countries

A relay with a GeoIP file counts the distinct addresses that paid it directly in each epoch, and rounds each country up to a multiple of 8, as Tor's bridges do. Tor's period is a day, which would be too late to act on. It keeps keyed hashes in memory for that epoch. The totals count a user at each relay that she dials, and rounding adds up to 7 for each relay, so they show a change and are no head count.

## Which volunteer to ask

A blocked relay has only an id, and a sponsor's labels are on its links. From version 4 the ledger keeps, for each lent stake, the relay that took it, and a certified query reads that. It takes 64 bytes a relay, and goes when the stake returns. The log already showed the same to anyone who read it. Stakes that were taken earlier show no relay.

## What is left

- A mirror counts its users only in its own metrics, since it has no key, and only if it serves HTTPS itself, since otherwise it sees a CDN's address.
- MaxMind's binary files are refused, and nothing is counted by ISP.
