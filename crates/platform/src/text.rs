//! Text as people's editors and shells save it: UTF-8, or whatever a byte order mark says.

use std::io;
use std::path::Path;

use crate::files::FileError;

/// Reads a file that a person may have typed or saved.
pub fn read(path: &Path) -> Result<String, FileError> {
    std::fs::read(path).and_then(|bytes| decode(&bytes)).map_err(FileError::at(path))
}

/// The text of such a file, less its byte order mark.
pub fn decode(bytes: &[u8]) -> io::Result<String> {
    let (text, encoding, is_malformed) = encoding_rs::UTF_8.decode(bytes);
    if is_malformed {
        let advice = format!("this is not valid {} text; save it as UTF-8", encoding.name());
        return Err(io::Error::new(io::ErrorKind::InvalidData, advice));
    }
    Ok(text.into_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_notepad_and_powershell_save_reads_as_typed() {
        for saved in
            [&b"\xc3\xa9"[..], b"\xef\xbb\xbf\xc3\xa9", b"\xff\xfe\xe9\0", b"\xfe\xff\0\xe9"]
        {
            assert_eq!(decode(saved).unwrap(), "é");
        }
    }

    #[test]
    fn a_legacy_code_page_is_refused_and_not_guessed() {
        assert!(decode(b"caf\xe9").unwrap_err().to_string().contains("save it as UTF-8"));
    }
}
