//! The country of an address, from files that the relay's operator supplies.
//!
//! A line has a range's first address, its last, and a country's code. That is the form of Tor's `geoip` and `geoip6`,
//! and of DB-IP's and IP2Location's CSV files of countries.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::path::PathBuf;

use tollgate_platform::files::{FileError, Problem};
use tollgate_platform::text;
use tollgate_protocol::Country;

/// The ranges of each IP family, in order. An IPv6 address counts by its first 64 bits.
#[derive(Default)]
pub(crate) struct GeoIp([Vec<Range>; 2]);

struct Range {
    first: u64,
    last: u64,
    country: Country,
}

impl GeoIp {
    /// Gives `None` for no files. It blocks.
    pub fn load(paths: &[PathBuf]) -> Result<Option<Self>, FileError> {
        let mut table = Self::default();
        for path in paths {
            let invalid = |problem| FileError::at(path)(Problem::Invalid(problem));
            if path.extension().is_some_and(|extension| extension == "mmdb") {
                return Err(invalid(format!("`geoip` takes no MaxMind database; {FORM}")));
            }
            table.add(&text::read(path)?).map_err(invalid)?;
        }
        Ok((!paths.is_empty()).then_some(table))
    }

    pub fn country(&self, address: IpAddr) -> Country {
        let (family, place) = locate(address);
        let ranges = &self.0[family];
        let before = &ranges[..ranges.partition_point(|range| range.first <= place)];
        before.last().filter(|range| place <= range.last).map_or(Country::UNKNOWN, |it| it.country)
    }

    fn add(&mut self, text: &str) -> Result<(), String> {
        let lines = (1..).zip(text.lines().map(str::trim));
        let mut lines =
            lines.filter(|(_, line)| !line.is_empty() && !line.starts_with('#')).peekable();
        let is_header =
            |(_, line): &(u64, &str)| !fields(line).any(|field| address(field).is_some());
        lines.next_if(is_header);
        if lines.peek().is_none() {
            return Err(format!("it has no range of addresses; {FORM}"));
        }
        for (number, line) in lines {
            self.add_line(line)
                .ok_or_else(|| format!("line {number} is no range of addresses; {FORM}"))?;
        }
        for ranges in &mut self.0 {
            ranges.sort_unstable_by_key(|range| range.first);
            ranges.shrink_to_fit();
        }
        Ok(())
    }

    fn add_line(&mut self, line: &str) -> Option<()> {
        let mut fields = fields(line);
        let (family, first) = locate(address(fields.next()?)?);
        let (last_family, last) = locate(address(fields.next()?)?);
        let code = fields.next()?;
        // The ways in which these files say that a range is in no country.
        if ["-", "??", "ZZ"].contains(&code) {
            return Some(());
        }
        let country = Country::parse(code)?;
        (family == last_family && first <= last)
            .then(|| self.0[family].push(Range { first, last, country }))
    }
}

const FORM: &str =
    "give a file whose lines are like `5.22.0.0,5.22.255.255,IR`, such as Tor's `geoip`";

fn fields(line: &str) -> impl Iterator<Item = &str> {
    line.split(',').map(|field| field.trim().trim_matches('"'))
}

/// It may be written as one number.
fn address(field: &str) -> Option<IpAddr> {
    let number = |number: u128| match u32::try_from(number) {
        Ok(small) => Ipv4Addr::from(small).into(),
        Err(_) => Ipv6Addr::from(number).into(),
    };
    field.parse().map(number).or_else(|_| field.parse()).ok()
}

/// An address's family, and its place in that.
pub(crate) fn locate(address: IpAddr) -> (usize, u64) {
    match address.to_canonical() {
        IpAddr::V4(address) => (0, address.to_bits().into()),
        IpAddr::V6(address) => (1, (address.to_bits() >> 64) as u64),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load(content: &str) -> Result<Option<GeoIp>, FileError> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, content).unwrap();
        GeoIp::load(&[file.path().to_owned()])
    }

    #[test]
    fn the_usual_files_give_the_same_countries() {
        for content in [
            "# Tor\n85327872,85393407,IR\n0,255,??\n2a01:5ec0::,2a01:5ec7:ffff:ffff:ffff:ffff:ffff:ffff,ir\n",
            "\u{feff}start,end,country\r\n\r\n2a01:5ec0::, 2a01:5ec7::, IR\r\n5.22.0.0,5.22.255.255,IR\r\n",
            "\"0\",\"281470681743359\",\"-\",\"-\"\n\"281470767071232\",\"281470767136767\",\"IR\",\"Iran, Islamic\"\n\
             2a01:5ec0::,2a01:5ec7::,IR",
        ] {
            let table = load(content).unwrap().unwrap();
            let country = |address: &str| table.country(address.parse().unwrap()).to_string();
            let inside = ["5.22.0.0", "::ffff:5.22.255.255", "2a01:5ec1::1"];
            assert_eq!(inside.map(country), ["IR"; 3], "{content}");
            assert_eq!(["5.21.255.255", "5.23.0.0", "::1"].map(country), ["??"; 3], "{content}");
        }
    }

    #[test]
    fn a_file_of_another_form_is_refused_with_its_line() {
        for (content, problem) in [
            ("", "no range"),
            ("1,2,IR\n4,3,IR", "line 2"),
            ("1,2,Iran", "line 1"),
            ("network,geoname_id\n1.0.0.0/24,2077456", "line 2"),
        ] {
            let refusal = load(content).err().unwrap().to_string();
            assert!(refusal.contains(problem), "{refusal}");
        }
    }
}
