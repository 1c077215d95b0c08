//! What a session may carry before its next quantum, and what its short chunks have taken in advance.

/// In bytes.
#[derive(Debug, Default)]
pub(super) struct Allowance {
    /// What is left of the last quantum. A whole datagram may take it below zero.
    left: isize,
    overdraft: usize,
    /// All of the last quantum went to the overdraft.
    has_repaid: bool,
}

impl Allowance {
    pub fn left(&self) -> usize {
        self.left.max(0).cast_unsigned()
    }

    pub fn overdraft(&self) -> usize {
        self.overdraft
    }

    /// The overdraft never takes two whole quanta in a row. Short chunks may draw on it as fast as it is
    /// repaid, and the session's other streams would then wait for ever.
    pub fn handle_quantum(&mut self, bytes: usize) {
        let repaid = if self.has_repaid { 0 } else { self.overdraft.min(bytes) };
        self.has_repaid = repaid == bytes;
        self.overdraft -= repaid;
        self.left += (bytes - repaid).cast_signed();
    }

    pub fn spend(&mut self, bytes: usize) {
        if self.left > 0 {
            self.left -= bytes.cast_signed();
        } else {
            self.overdraft += bytes;
        }
    }

    pub fn forgive_overdraft(&mut self) {
        self.overdraft = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn endless_short_chunks_leave_half_to_a_download_and_gain_only_the_overdraft() {
        let mut allowance = Allowance::default();
        let mut short = 0;
        let mut download = 0;
        for _ in 0..100 {
            while allowance.overdraft() < 8000 {
                allowance.spend(500);
                short += 500;
            }
            allowance.handle_quantum(1000);
            download += allowance.left();
            allowance.spend(allowance.left());
        }
        assert_eq!((download, short), (50_000, 58_000));
    }
}
