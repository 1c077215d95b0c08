//! Amounts as people write them. Money is never read through a float.

use tollgate_protocol::Amount;

/// Reads `2.5GB` and the like. The unit is required, since a bare `5` is rarely meant as five bytes.
pub fn parse(text: &str) -> Result<Amount, &'static str> {
    const EXPECTED: &str = "expected a number and a unit, such as 500MB or 2.5GB";
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).ok_or(EXPECTED)?);
    let units = ["b", "kb", "mb", "gb", "tb"];
    let places =
        3 * units.iter().position(|known| known.eq_ignore_ascii_case(unit)).ok_or(EXPECTED)?;
    let (whole, fraction) = number.trim().split_once('.').unwrap_or((number.trim(), ""));
    let digits = format!("{whole}{fraction:0<places$}");
    if whole.is_empty()
        || fraction.len() > places
        || !digits.bytes().all(|digit| digit.is_ascii_digit())
    {
        return Err(EXPECTED);
    }
    match digits.parse() {
        Ok(0) => Err("the amount must be more than nothing"),
        Ok(amount) => Ok(Amount(amount)),
        Err(_) => Err("that is more credit than there is"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn amounts_are_exact_or_refused() {
        assert_eq!(parse("2.5GB"), Ok(Amount(2_500_000_000)));
        assert_eq!(parse("0.000000001 gb"), Ok(Amount(1)));
        assert_eq!(parse("7B"), Ok(Amount(7)));
        for bad in ["5", "GB", "-1GB", "+1GB", "1.5B", "0MB", "1e3GB", "1.2.3GB", "99999999TB"] {
            assert!(parse(bad).is_err(), "{bad}");
        }
    }
}
