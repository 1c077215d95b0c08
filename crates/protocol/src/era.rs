//! Eras.

integer! {
    /// Counts eras. The genesis begins era 0.
    #[derive(serde::Deserialize)]
    EraNumber(u64)
}
