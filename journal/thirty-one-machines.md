# Driftway on 31 machines

## The question

The short grace, the rounds, homes and purses had only run with 31 validators sharing 32 cores, and every such run with a real load was void. One machine cannot say:

1. With a machine for each validator and Driftway's rates, is the payout wait under 2.5 s, and under 5 s with the next leader or ten validators gone? If not, where does the time go?
2. What does a validator spend its cores on, and what will bind at five times that?
3. Does a flood reach 1,000,000 receipts a second, and if not, are blocks full?
4. How many hosts does the load take?

The first run missed the wait, and showed why. That left a second question: do the changes below hold at five times Driftway, and what binds there?
