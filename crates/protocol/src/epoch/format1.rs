//! Rows as protocol version 1 encoded them. Its epochs' Merkle trees are over these bytes.
//!
//! A field that came later has one fixed value in such a row. A row with any other is hashed whole, and so
//! is in no tree of that version.

use std::io::{self, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Amount, ByteCount, ChannelId, Epoch, LotteryTicket, Measurement, Payout, ProberId,
    ProberReport, Rate, Reason, RelayId, ScoreHistory, Version,
};

message! {
    /// A [`Payout`] of version 1.
    pub struct PayoutV1 {
        relay: RelayId,
        signed_bytes: ByteCount,
        probe_bytes: ByteCount,
        returned_bytes: ByteCount,
        paid_bytes: ByteCount,
        burned_bytes: ByteCount,
        held_bytes: ByteCount,
        spare_cap_bytes: ByteCount,
        amount: Amount,
        fee: Amount,
        capacity_bps: Option<Rate>,
        measured_epoch: Option<Epoch>,
    }

    /// A [`Measurement`] of version 1.
    pub struct MeasurementV1 {
        relay: RelayId,
        committee: Vec<ProberId>,
        reports: Vec<ProberReport>,
        tickets: Vec<(ProberId, LotteryTicket)>,
        sustained_bps: Rate,
        capacity_bps: Option<Rate>,
        reason: Reason,
        claim_bps: Rate,
        before: ScoreHistory,
        open_probe_channels: Vec<ChannelId>,
    }
}

/// A row that had another encoding in version 1.
pub trait HasV1: BorshSerialize + Clone + PartialEq {
    /// That encoding.
    type V1: BorshSerialize + BorshDeserialize + Clone + From<Self> + Into<Self>;
}

/// Converts both ways. The fields after the semicolon came later, and get these values.
macro_rules! convert {
    ($old:ident, $new:ident { $($field:ident),*; $($later:ident: $value:expr),* $(,)? }) => {
        impl HasV1 for $new {
            type V1 = $old;
        }

        impl From<$old> for $new {
            fn from($old { $($field),* }: $old) -> Self {
                Self { $($later: $value,)* $($field),* }
            }
        }

        impl From<$new> for $old {
            fn from(row: $new) -> Self {
                Self { $($field: row.$field),* }
            }
        }
    };
}

convert!(PayoutV1, Payout {
    relay, signed_bytes, probe_bytes, returned_bytes, paid_bytes, burned_bytes, held_bytes,
    spare_cap_bytes, amount, fee, capacity_bps, measured_epoch;
    dealt_bps: capacity_bps,
});

convert!(MeasurementV1, Measurement {
    relay, committee, reports, tickets, sustained_bps, capacity_bps, reason, claim_bps, before,
    open_probe_channels;
    census: Default::default(),
});

/// Encodes as the Merkle leaf of a row, in an epoch of this version.
pub(super) struct Leaf<'a, R>(pub &'a R, pub Version);

impl<R: HasV1> BorshSerialize for Leaf<'_, R> {
    fn serialize<W: Write>(&self, to: &mut W) -> io::Result<()> {
        let Self(row, version) = *self;
        if version == Version::FORMAT_1 {
            let old = R::V1::from(row.clone());
            if old.clone().into() == *row {
                return old.serialize(to);
            }
        }
        row.serialize(to)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::merkle::Tree;
    use crate::{Row, testing};

    #[test]
    fn an_old_tree_covers_an_old_row_only_with_the_fixed_values_of_later_fields() {
        let row = testing::payout(RelayId([1; 32]), Some(Rate(8)), ByteCount(5));
        let certified = Tree::new(&[PayoutV1::from(row)]).root();
        assert_eq!(Payout::tree(&[row], Version::FORMAT_1).root(), certified);
        assert_ne!(Payout::tree(&[row], Version::SECOND).root(), certified);
        let altered = Payout { dealt_bps: Some(Rate(9)), ..row };
        assert_ne!(Payout::tree(&[altered], Version::FORMAT_1).root(), certified);
    }
}
