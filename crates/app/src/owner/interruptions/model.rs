//! Every way of paying, through random kills, lost messages, replays, absences and restores.
//! The user repeats each command until it succeeds, and must then have paid exactly once.

use super::*;

/// A choice among so many, which follows from a seed.
fn choose(state: &mut Digest, among: u16) -> u16 {
    *state = Digest::of("choice", state);
    u16::from_le_bytes(state.prefix()) % among
}

async fn fail_a_few_times(world: &Arc<World>, state: &mut Digest, request: impl Fn() -> Request) {
    for _ in 0..choose(state, 4) {
        let fate = [Fate::RequestLost, Fate::AnswerLost][usize::from(choose(state, 2))];
        let life = Duration::from_millis(choose(state, 1500).into());
        if let Ok(Ok(_)) = timeout(life, world.command(fate, request())).await {
            return;
        }
        match choose(state, 4) {
            0 => world.replay(),
            1 => world.outlive_transactions(),
            _ => {}
        }
    }
    world.command(Fate::Answered, request()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn whatever_is_repeated_until_it_succeeds_is_paid_exactly_once() {
    for seed in 0..12_u8 {
        let world = World::new();
        let price = (AMOUNT + world.chain.network().params().transfer_fee()).0;
        let mut state = Digest([seed; 32]);
        let mut paid = 0;
        for number in 1..=8 {
            let to = AccountId([number; 32]);
            let name = format!("order-{number}");
            let id = RequestId::named(&name);
            let way = choose(&mut state, 7);
            let request = || match way {
                0 => transfer(to, AMOUNT),
                1 => gift(),
                2 => batch(None),
                3 => batch(Some(&name)),
                4 => Request::Send { request: id, to, amount: AMOUNT, origin: Origin::KeepsId },
                5 => Request::Give(GiftRequest {
                    id,
                    amount: AMOUNT,
                    origin: Origin::KeepsId,
                    invitation: None,
                }),
                _ => list(&[to; 3], false),
            };
            let backup = world.back_up();
            fail_a_few_times(&world, &mut state, request).await;
            paid += if way == 6 { 3 } else { 1 };
            let has_name = way >= 3;
            if has_name {
                world.restore(if choose(&mut state, 2) == 0 { &backup } else { &[] });
                let ask = || world.command(Fate::Answered, request());
                let (one, other) = tokio::join!(ask(), ask());
                assert_eq!([one.is_ok(), other.is_ok()], [way != 6; 2]);
            }
            world.replay();
            let spent = FUNDS - world.balance(world.key.id());
            assert_eq!(spent.0, paid * price, "seed {seed}, payment {number}, way {way}");
        }
    }
}
