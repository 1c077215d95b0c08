//! An epoch as the JSON interface shows it, so that one validator's word can be compared with the
//! certified tables without keeping a copy for every reading.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tollgate_protocol::{
    Amount, ByteCount, Digest, Epoch, EpochSummary, Measurement, Payout, ProberId, Rate, RelayId,
    Timestamp,
};

/// One of the three documents of an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum EpochPart {
    /// `/v1/epochs/N`
    Summary,
    /// `/v1/epochs/N/payouts`
    Payouts,
    /// `/v1/epochs/N/probes`
    Probes,
}

impl EpochPart {
    pub(crate) const ALL: [Self; 3] = [Self::Summary, Self::Payouts, Self::Probes];

    pub(crate) fn path(self, epoch: Epoch) -> String {
        match self {
            Self::Summary => format!("/v1/epochs/{epoch}"),
            Self::Payouts => format!("/v1/epochs/{epoch}/payouts"),
            Self::Probes => format!("/v1/epochs/{epoch}/probes"),
        }
    }

    /// The digest of the fields that pay and scores rest on. Others may be added freely.
    pub fn digest(self, json: &[u8]) -> Result<Digest, serde_json::Error> {
        fn parse<T: DeserializeOwned + BorshSerialize>(json: &[u8]) -> serde_json::Result<Digest> {
            serde_json::from_slice::<T>(json).map(|shown| digest(&shown))
        }
        match self {
            Self::Summary => parse::<Summary>(json),
            Self::Payouts => parse::<Vec<PayoutRow>>(json),
            Self::Probes => parse::<Vec<ProbeRow>>(json),
        }
    }
}

pub(crate) fn of_summary(summary: &EpochSummary) -> Digest {
    let EpochSummary { epoch, start_ms, end_ms, .. } = *summary;
    digest(&Summary { epoch, start_ms, end_ms, root: summary.root() })
}

pub(crate) fn of_payouts(rows: &[Payout]) -> Digest {
    let show = |row: &Payout| PayoutRow {
        relay: row.relay,
        signed_bytes: row.signed_bytes,
        probe_bytes: row.probe_bytes,
        returned_bytes: row.returned_bytes,
        paid_bytes: row.paid_bytes,
        burned_bytes: row.burned_bytes,
        held_bytes: row.held_bytes,
        spare_cap_bytes: row.spare_cap_bytes,
        amount: row.amount,
        fee: row.fee,
        capacity_bps: row.capacity_bps,
        measured_epoch: row.measured_epoch,
        dealt_bps: row.dealt_bps,
    };
    digest(&rows.iter().map(show).collect::<Vec<_>>())
}

pub(crate) fn of_measurements(rows: &[Measurement]) -> Digest {
    let show = |row: &Measurement| ProbeRow {
        relay: row.relay,
        committee: row.committee.clone(),
        reports: row
            .reports
            .iter()
            .map(|report| ReportRow {
                prober: report.prober,
                bps: report.bps,
                pull_bps: report.pull_bps,
            })
            .collect(),
        sustained_bps: row.sustained_bps,
        capacity_bps: row.capacity_bps,
        claim_bps: row.claim_bps,
    };
    digest(&rows.iter().map(show).collect::<Vec<_>>())
}

fn digest(shown: &impl BorshSerialize) -> Digest {
    Digest::of("tollgate/record/shown/1", shown)
}

#[derive(Deserialize, BorshSerialize)]
struct Summary {
    epoch: Epoch,
    start_ms: Timestamp,
    end_ms: Timestamp,
    root: Digest,
}

#[derive(Deserialize, BorshSerialize)]
struct PayoutRow {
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
    dealt_bps: Option<Rate>,
}

#[derive(Deserialize, BorshSerialize)]
struct ProbeRow {
    relay: RelayId,
    committee: Vec<ProberId>,
    reports: Vec<ReportRow>,
    sustained_bps: Rate,
    capacity_bps: Option<Rate>,
    claim_bps: Rate,
}

#[derive(Deserialize, BorshSerialize)]
struct ReportRow {
    #[serde(rename = "seat")]
    prober: ProberId,
    bps: Rate,
    pull_bps: Option<Rate>,
}
