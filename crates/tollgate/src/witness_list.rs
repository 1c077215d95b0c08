//! Checks a list of witnesses that a person has written, in a plan or in a validator's configuration.

use tollgate_protocol::{ValidatorId, Witnesses};

/// Refuses a list that names a validator, and says what a short one risks. `file` is where the list is.
pub fn check(
    witnesses: &Witnesses,
    validators: impl IntoIterator<Item = ValidatorId>,
    file: &str,
) -> anyhow::Result<()> {
    for validator in validators {
        anyhow::ensure!(
            witnesses.iter().all(|witness| witness.0 != validator.0),
            "`witnesses` in {file} names validator {validator}. A witness is another program, with a key of its own, on \
             a machine that is never restored with a validator; list the ids that `tollgate witness init` prints"
        );
    }
    if !witnesses.is_empty() && witnesses.max_faults() == 0 {
        tracing::warn!(
            "`witnesses` in {file} names only {}, which tolerates no fault: the ledger halts while any witness is down \
             or has lost its disk. It takes four to survive the loss of one",
            witnesses.iter().len()
        );
    }
    Ok(())
}
