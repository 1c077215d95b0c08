# J44 and manual 1.19: A stranger, or a few fees, can use up a relay's quota or its places

**Open.**

- **Found by** a reading of [R11's entry](bug-r11-stranger-exceeds-the-limit.md) and of the threat model. Both take the relay's contact.
- **Cause.** Unpaid bytes are limited to a share of the speed, and not of the quota. A place is kept by paying for 32 KiB in 30 s, however many its address has.
- **Fixes considered.** A monthly budget, or a share of the places, for each address. But one honest address can be a first hop or a carrier's NAT with hundreds of users, and an attacker with a few addresses or fees gets round either. A budget for all strangers together lets one of them shut out every handshake. None was built, and an exit's DNS was not looked at.
- **Worked out later.** A slow second limit for each source would pass the first test and stop nobody: a channel is a source too, so each fee of 1 MiB buys its whole depth. Evicting from the address with the most places would pass the second, and cut busy users of an honest first hop.
- **Tests.** Expected to fail: `one_stranger_cannot_use_up_a_quota_of_500_gb`, in which one takes 670 GB a month of a relay of 32 Mbps, and `one_address_that_pays_for_a_trickle_in_every_place_does_not_shut_a_newcomer_out`.
