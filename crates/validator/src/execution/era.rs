//! When an era ends, and what the next one says of the ledger.

use tollgate_protocol::{Epoch, Era, EraNumber, Genesis, Witnesses};

use crate::context::Context;
use crate::head::appointment::had_to_choose_witnesses;
use crate::head::service::Heads;
use crate::timers;

/// Whether a committee that has not changed needs new keys all the same, in this epoch.
///
/// An era names its witnesses, who must approve a restart. So an appointment of others ends it.
/// Programs of version 3 read no witnesses in any genesis, and would follow a restart without their approval. So an
/// era 0 with witnesses ends too. That waits for a day, so that the network's first users do not all change their notes
/// at once, unless the genesis names some that have been replaced.
pub fn is_over(genesis: &Genesis, era: &Era, epoch: Epoch, appointed: Option<&Witnesses>) -> bool {
    let params = &genesis.params;
    let age = epoch.0.saturating_sub(era.start.epoch.0);
    let has_other_witnesses = appointed.is_some_and(|appointed| *appointed != era.witnesses);
    let names_witnesses = had_to_choose_witnesses(genesis) && !era.witnesses.is_empty();
    let must_name_witnesses = if era.number != EraNumber::GENESIS {
        has_other_witnesses
    } else if age < params.channel_epochs {
        has_other_witnesses && names_witnesses
    } else {
        has_other_witnesses || names_witnesses
    };
    age >= params.era_epochs() || must_name_witnesses
}

/// Completes the engine's draft, once a quorum of witnesses has the old era's last block.
pub async fn complete(context: &Context, heads: &Heads, draft: Era) -> Era {
    let height = draft.start.height;
    context.reach(height).await;
    let start = context.ledger.read().await.boundary();
    let head = context.chain.read(|chain| chain.head(height).cloned());
    let Some(head) = head.filter(|_| start.height == height) else {
        // The block that begins the era has come meanwhile.
        return std::future::pending().await;
    };
    // Witnesses that are gone for good are replaced in blocks, and none can come before this certificate.
    let successors_have_it = async {
        context.host.sleep(timers::UNWITNESSED_AFTER).await;
        context.chain.until(|chain| *chain.wanted() != head.witnesses).await;
        // A newcomer only collects the others' signatures, and witnesses may not know it yet.
        if context.engine.status().signers.contains(&context.me) {
            heads.entrust_to_successors(&head).await;
        }
    };
    tokio::select! {
        biased;
        () = context.cosigned(height) => {}
        () = successors_have_it => {}
    }
    Era { witnesses: head.witnesses, start, ..draft }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::testing::Authority;
    use tollgate_protocol::{Boundary, Params, Version, WitnessId};

    use super::*;

    #[test]
    fn an_era_lasts_thirteen_weeks_or_until_other_witnesses_are_appointed() {
        const DAY: u64 = 144;
        let params = Params::for_epoch_ms(600_000);
        let rules = Genesis { params, ..Authority::default().network().genesis().clone() };
        let genesis = Authority::default().network().newest_era();
        let later =
            Authority::default().next_era(Boundary { epoch: Epoch(5), ..Boundary::ORIGIN }).era;
        let others = Witnesses::try_from(vec![WitnessId([1; 32])]).unwrap();
        let end = |era, appointed| (5..).find(|&it| is_over(&rules, era, Epoch(it), appointed));
        assert_eq!(end(&later, None), Some(5 + 91 * DAY));
        assert_eq!(end(&later, Some(&later.witnesses)), Some(5 + 91 * DAY));
        assert_eq!(end(&later, Some(&others)), Some(5));
        assert_eq!(end(&genesis, Some(&others)), Some(DAY));

        // Nodes follow a restart only if the witnesses that the era names approve it.
        let witnesses = vec![tollgate_protocol::SecretKey::generate().id()].try_into().unwrap();
        let witnessed = Era { witnesses, ..Era::clone(&genesis) };
        assert_eq!(end(&witnessed, Some(&others)), Some(5));
        assert_eq!(end(&witnessed, Some(&witnessed.witnesses)), Some(DAY));
        assert_eq!(end(&genesis, None), Some(91 * DAY));
        let older = Genesis { version: Version::THIRD, ..rules.clone() };
        assert!(!is_over(&older, &witnessed, Epoch(5), Some(&others)));
    }
}
