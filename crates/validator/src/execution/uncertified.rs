//! Epochs that a restarted network takes over without their certificates.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_ledger::Settlement;
use tollgate_protocol::{DrawProof, Epoch, EpochSummary, Measurement, Payout, Row};

use crate::storage::epoch::{read_rows, write_rows};

/// An epoch that had settled when the quorum was lost, and whose certificate is not on the disk. The
/// new committee certifies it.
pub struct Uncertified {
    pub summary: EpochSummary,
    pub payouts: Vec<Payout>,
    pub measurements: Vec<Measurement>,
    pub draw: Option<Arc<DrawProof>>,
}

impl Uncertified {
    pub fn epoch(&self) -> Epoch {
        self.summary.epoch
    }

    pub fn into_parts(self) -> (Settlement, Option<Arc<DrawProof>>) {
        let Self { summary, payouts, measurements, draw } = self;
        let payout_tree = Row::tree(&payouts, summary.version);
        let measurement_tree = Row::tree(&measurements, summary.version);
        (Settlement { summary, payouts, measurements, payout_tree, measurement_tree }, draw)
    }
}

impl BorshSerialize for Uncertified {
    fn serialize<W: Write>(&self, to: &mut W) -> io::Result<()> {
        self.summary.serialize(to)?;
        write_rows(&self.payouts, self.summary.version, to)?;
        write_rows(&self.measurements, self.summary.version, to)?;
        self.draw.serialize(to)
    }
}

impl BorshDeserialize for Uncertified {
    fn deserialize_reader<R: Read>(from: &mut R) -> io::Result<Self> {
        let summary = EpochSummary::deserialize_reader(from)?;
        let payouts = read_rows(summary.version, from)?;
        let measurements = read_rows(summary.version, from)?;
        Ok(Self { summary, payouts, measurements, draw: Option::deserialize_reader(from)? })
    }
}
