# Capping address blocks

## The problem

The directory capped each IPv4 /24 and IPv6 /48 at the knee `K`, and each IPv6 /32 at 1/16 of all weight. But a registry gives any provider a /29, which is eight /32s. In an outside study's model, one /29 took 44.8% of all bytes, as much as a ring with addresses everywhere. One IPv4 /16 did the same.

## The rule

```text
prefix = min(its capacity, K)
block  = min(the sum of its prefixes, 2 K)        an IPv4 /16, or an IPv6 /29
```

`K` is computed over the capped blocks, for capacity and traffic alike, and never rises above the fastest prefix. The limit for each /32 is gone.

The limit has since become 3 K, by [a comparison at full size](hosting-list.md#choosing-the-caps).

## The limits that we compared

These are per cent of all bytes, from `tollgate-market rings driftway --no-census --seeds 4`, with the worst seed in brackets. The real dealer and clients run on a model of 200 links. Honest homes fall at random in 75 blocks, as 40,000 do in 15,000. The ring has a tenth of the capacity, and each of its 140 prefixes shows a whole gigabit link.

| The ring's addresses | No cap | 1 K | **2 K** | 3 K |
| --- | ---: | ---: | ---: | ---: |
| One IPv6 /29, or one IPv4 /16 | 44.8 (46.5) | 1.7 (1.9) | **1.8 (2.1)** | 2.3 (2.6) |
| 10 /16s | 44.8 (46.5) | 14.5 (15.5) | **16.0 (17.0)** | 18.0 (19.5) |
| 30 /16s | 44.8 (46.5) | 33.0 (34.2) | **35.5 (37.0)** | 38.8 (40.4) |
| A /16 for each prefix | 44.8 (46.5) | 68.3 (69.7) | **55.6 (57.2)** | 49.6 (51.8) |
| A tenth of the relays, each in a /16 of its own with a gigabit on call | 9.8 (10.3) | 21.6 (22.3) | **14.1 (14.9)** | 11.7 (12.4) |
| With no ring: Mbps carried by the smallest quarter of relays | 8.3 | 6.5 | **7.5** | 7.9 |
| With no ring: 95th percentile of a transfer, in s | 3.89 | 3.83 | **3.88** | 3.88 |

The cap takes weight from honest homes in crowded blocks, so a ring that is well spread **gains** by it. Two knees keeps the ring in 10 blocks under 18%, and a tenth of the relays under 17%. One knee misses the second, and three the first. Ten blocks stand for what a list of hosting ranges would leave a ring.

With a census, over 2 seeds, the /29 falls from 59.3% to 2.5%. But a tenth of the capacity in 140 blocks rises from 18.6% to **21.1%**, over the target of a fifth, and links on call from 15.8% to 18.1%. With a gigabit on call for each of the 140 it has 65.4%, against 59.3%. That needs a network that is both crowded and small enough for a census. We kept one rule for both cases.

## Three more ways for one block, found by reading the dealer

| Way | Without the fix | Fix |
| --- | --- | --- |
| Unscored identities, as at a launch | The study's patch capped only scored weight | A block's unscored relays weigh as two such prefixes, apart from its scored ones, so that they take nothing from a neighbour |
| Thousands of slow prefixes set the median, by which newcomers are weighed | A test of the newcomers' share failed | The median is taken over blocks |
| Identities with no weight fill the 256 places that a pass looks at | With the cap alone, 8,000 identities beside 200 relays got 6% of the deals | The window doubles until it holds the equal of 64 even relays (Kish's effective sample size). They then get under 2% |

The window stops at 16,384, so the last way returns when one block has over about 250 times as many identities as the rest of the network. Such a flood also makes each deal up to 64 times dearer, which was not timed.

## Wrong guesses

- Our first median ignored the block's cap, and so did the floor of 16 medians for unscored relays. An outside test put 200 honest relays in 25 blocks, and 64 unscored identities got 25% of the deals; in 4 blocks, 66%. The median is now of capped weights.
- Our first window ignored the exits' own weights. In the same test, one block's 5,000 exits got 11% of the deals beside 60 honest exits. The window now also holds the equal of 16 exits.
- We first crowded the homes of the model's small world too. There 200 relays stand for themselves, and would hardly share a block. It made a shared link's traffic 1.77 times its share, against a bound of 1.3, which shows what crowding costs. Each world now says how many blocks its homes have.
- We considered exempting private addresses, so that test networks would deal as before. One rule is simpler. In a network that lies in one block, the knee rises to the whole traffic, and relays are dealt by their scores.

The lab's relays now take 16,384 /16s in turn. They were 256 to a /16, where the cap would have hidden every other effect. No ring in one block has yet run on real links.
