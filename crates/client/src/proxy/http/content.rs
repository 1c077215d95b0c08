//! Finds the end of a message's content (RFC 9112, sections 6 and 7), which is passed on unchanged.

/// What is left of one message's content.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Content {
    Length(u64),
    /// Inside the line that gives a chunk's size.
    ChunkSize(Vec<u8>),
    /// Inside a chunk of which this much is left, counting the CRLF behind it.
    Chunk(u64),
    /// Inside the trailers, with the current line so far.
    Trailers(Vec<u8>),
    UntilClose,
}

#[derive(Debug, PartialEq, thiserror::Error)]
#[error("the content's chunks are malformed")]
pub(super) struct BadChunk;

impl Content {
    pub const ENDED: Self = Self::Length(0);
    pub const CHUNKED: Self = Self::ChunkSize(Vec::new());
    const LONGEST_LINE: usize = 16 << 10;

    pub fn has_ended(&self) -> bool {
        *self == Self::ENDED
    }

    /// Follows these bytes, and returns how many of them are content.
    pub fn follow(&mut self, bytes: &[u8]) -> Result<usize, BadChunk> {
        let mut taken = 0;
        while taken < bytes.len() && !self.has_ended() {
            taken += self.step(&bytes[taken..])?;
        }
        Ok(taken)
    }

    fn step(&mut self, bytes: &[u8]) -> Result<usize, BadChunk> {
        let byte = bytes[0];
        match self {
            Self::UntilClose => return Ok(bytes.len()),
            Self::Length(left) => return Ok(skip(left, 0, bytes)),
            Self::Chunk(left @ 3..) => return Ok(skip(left, 2, bytes)),
            Self::Chunk(2) if byte == b'\r' => *self = Self::Chunk(1),
            Self::Chunk(1) if byte == b'\n' => *self = Self::CHUNKED,
            Self::Chunk(_) => return Err(BadChunk),
            Self::ChunkSize(line) | Self::Trailers(line) if byte != b'\n' => {
                line.push(byte);
                if line.len() > Self::LONGEST_LINE {
                    return Err(BadChunk);
                }
            }
            Self::ChunkSize(line) => {
                line.push(byte);
                *self = match httparse::parse_chunk_size(line) {
                    _ if !line[0].is_ascii_hexdigit() => return Err(BadChunk),
                    Ok(httparse::Status::Complete((_, 0))) => Self::Trailers(Vec::new()),
                    Ok(httparse::Status::Complete((_, size))) => {
                        Self::Chunk(size.checked_add(2).ok_or(BadChunk)?)
                    }
                    _ => return Err(BadChunk),
                };
            }
            Self::Trailers(line) if matches!(line[..], [] | [b'\r']) => *self = Self::ENDED,
            Self::Trailers(line) => line.clear(),
        }
        Ok(1)
    }
}

/// Counts `left` down towards `floor`, and returns how many of the bytes that took.
fn skip(left: &mut u64, floor: u64, bytes: &[u8]) -> usize {
    let skipped = (*left - floor).min(bytes.len() as u64);
    *left -= skipped;
    skipped as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunked_content_ends_at_the_same_byte_however_it_is_cut() {
        let whole = b"3;name=x\r\n0\r\n\r\nA\r\n\r\n\r\n0\r\n\r\n!\r\n0\r\nSum: 1\r\n\r\n";
        let sent = [&whole[..], b"GET http://elsewhere/ HTTP/1.1\r\n\r\n"].concat();
        for size in 1..sent.len() {
            let mut content = Content::CHUNKED;
            let taken: usize = sent.chunks(size).map(|piece| content.follow(piece).unwrap()).sum();
            assert_eq!((taken, content.has_ended()), (whole.len(), true));
        }
    }

    #[test]
    fn chunks_that_two_readers_could_take_differently_are_malformed() {
        let endless = "1".repeat(2 * Content::LONGEST_LINE);
        for bad in
            ["\r\n", "x\r\n", "1\n", "1\r\nab\r\n", "ffffffffffffffff\r\n", "-1\r\n", &endless]
        {
            let mut content = Content::CHUNKED;
            assert_eq!(content.follow(bad.as_bytes()), Err(BadChunk), "{bad:?}");
        }
    }
}
