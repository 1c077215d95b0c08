# The first fixes of this round, under load

## The questions

Our machine has 8 cores, and was at a load average of 100 to 200 while these fixes were made. Two of the outside scripts could not even set up their load there, and a third gave an answer that its control gave too. So one machine of 32 cores is to answer:

1. Do witnesses catch up at 8,000 receipts a second, after an absence or a pause (`limits` 1 and 3)?
2. Does a relay of 1,400 Mbps score that, and one of 120 Mbps after a reboot?
3. With hundreds of nodes running side by side, do the earlier bugs stay fixed?
4. Does the record of a whole network under faults still lose signed receipts?
