//! Follows the bytes that a client sends, to tell where its requests' headers begin and end. The
//! HTTP library says nothing of a request until its headers are whole, which is too late to time
//! them, or to charge for them.
//!
//! Nothing is validated here. A client whose bytes the library reads otherwise only has its own
//! connection timed wrongly.

/// The limit on the headers of an HTTP/1 request.
pub const HEAD_BYTES: usize = 64 << 10;
const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const FRAME_HEAD_BYTES: usize = 9;
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const CONTINUATION: u8 = 9;
const END_HEADERS: u8 = 4;
/// How much of a line of HTTP/1 is kept, which is enough for a body's length.
const LINE_BYTES: usize = 48;
const LENGTH: &[u8] = b"content-length:";

#[derive(Default)]
pub struct Framing {
    part: Part,
    /// How many bytes of a body, a chunk or a frame come before `part`.
    skip: u64,
    /// What has arrived of `part`.
    seen: Vec<u8>,
    /// How much has arrived of the unfinished headers of an HTTP/1 request.
    head_bytes: usize,
}

/// What is expected next.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Part {
    #[default]
    Preface,
    RequestLine,
    Header(BodyLength),
    ChunkSize,
    Trailer,
    /// An HTTP/2 frame. The flags say whether the last one belonged to a request's headers, and
    /// whether more of those must follow.
    Frame {
        was_head: bool,
        continues: bool,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum BodyLength {
    Exact(u64),
    Chunked,
}

/// What some bytes held.
#[derive(Default)]
pub struct Arrivals {
    /// The HTTP/2 frames that began, and how many of them may open a stream.
    pub frames: usize,
    pub streams: usize,
    /// How many of them are of bodies, and how many bytes have come of frames of headers.
    pub data_frames: usize,
    pub head_bytes: usize,
    /// Whether a request's headers ended.
    pub head_ended: bool,
}

impl Framing {
    pub fn is_http2(&self) -> bool {
        matches!(self.part, Part::Frame { .. })
    }

    /// Whether a request's headers have begun, and not ended.
    pub fn is_in_head(&self) -> bool {
        match self.part {
            Part::Preface | Part::RequestLine => !self.seen.is_empty(),
            Part::Header(_) => true,
            Part::ChunkSize | Part::Trailer => false,
            Part::Frame { was_head, continues } => {
                continues || (was_head && self.skip > 0) || !self.seen.is_empty()
            }
        }
    }

    /// How many bytes can be read without reaching into another HTTP/2 frame.
    pub fn rest_of_frame(&self) -> usize {
        match self.part {
            Part::Preface => PREFACE.len() - self.seen.len(),
            Part::Frame { .. } if self.skip > 0 => self.skip as usize,
            Part::Frame { .. } => FRAME_HEAD_BYTES - self.seen.len(),
            _ => usize::MAX,
        }
    }

    /// How many bytes can be read without letting an HTTP/1 request's headers pass their limit. The
    /// library refuses headers that have reached it unfinished, but not those that one read has both
    /// taken past it and finished.
    pub fn room_for_head(&self) -> usize {
        let room = HEAD_BYTES.saturating_sub(self.head_bytes).max(1);
        if self.is_http2() { usize::MAX } else { room.saturating_add(self.skip as usize) }
    }

    pub fn feed(&mut self, mut bytes: &[u8]) -> Arrivals {
        let mut arrivals = Arrivals::default();
        while !bytes.is_empty() {
            let was_in_head = self.is_in_head();
            let taken = match self.part {
                _ if self.skip > 0 => {
                    let skipped = self.skip.min(bytes.len() as u64);
                    self.skip -= skipped;
                    if matches!(self.part, Part::Frame { was_head: true, .. }) {
                        arrivals.head_bytes += skipped as usize;
                    }
                    skipped as usize
                }
                Part::Preface => self.take_preface(bytes[0]),
                Part::Frame { .. } => self.take_frame_head(bytes, &mut arrivals),
                _ => self.take_line(bytes),
            };
            arrivals.head_ended |= was_in_head && !self.is_in_head();
            self.head_bytes = if self.is_in_head() { self.head_bytes + taken } else { 0 };
            bytes = &bytes[taken..];
        }
        arrivals
    }

    fn take_preface(&mut self, byte: u8) -> usize {
        if byte != PREFACE[self.seen.len()] {
            self.part = Part::RequestLine;
            return 0;
        }
        self.seen.push(byte);
        if self.seen == PREFACE {
            self.seen.clear();
            self.part = Part::Frame { was_head: false, continues: false };
        }
        1
    }

    fn take_frame_head(&mut self, bytes: &[u8], arrivals: &mut Arrivals) -> usize {
        let taken = bytes.len().min(FRAME_HEAD_BYTES - self.seen.len());
        self.seen.extend_from_slice(&bytes[..taken]);
        if let [a, b, c, kind, flags, _, _, _, _] = self.seen[..] {
            let was_head = matches!(kind, HEADERS | CONTINUATION);
            self.part = Part::Frame { was_head, continues: was_head && flags & END_HEADERS == 0 };
            self.skip = u32::from_be_bytes([0, a, b, c]).into();
            self.seen.clear();
            arrivals.frames += 1;
            arrivals.streams += usize::from(kind == HEADERS);
            arrivals.data_frames += usize::from(kind == DATA);
        }
        taken
    }

    fn take_line(&mut self, bytes: &[u8]) -> usize {
        let end = memchr::memchr(b'\n', bytes);
        let text = bytes[..end.unwrap_or(bytes.len())].iter().filter(|b| !b.is_ascii_whitespace());
        let room = LINE_BYTES - self.seen.len();
        self.seen.extend(text.take(room).map(u8::to_ascii_lowercase));
        let Some(end) = end else { return bytes.len() };
        let number = |digits: &[u8], radix| {
            u64::from_str_radix(str::from_utf8(digits).unwrap_or_default(), radix).unwrap_or(0)
        };
        (self.part, self.skip) = match (self.part, &self.seen[..]) {
            (Part::RequestLine | Part::Trailer, []) => (Part::RequestLine, 0),
            (Part::RequestLine, _) => (Part::Header(BodyLength::Exact(0)), 0),
            (Part::Header(BodyLength::Exact(length)), []) => (Part::RequestLine, length),
            (Part::Header(BodyLength::Chunked), []) => (Part::ChunkSize, 0),
            (Part::Header(_), line) if line.starts_with(b"transfer-encoding:") => {
                (Part::Header(BodyLength::Chunked), 0)
            }
            (Part::Header(BodyLength::Exact(_)), line) if line.starts_with(LENGTH) => {
                (Part::Header(BodyLength::Exact(number(&line[LENGTH.len()..], 10))), 0)
            }
            (Part::ChunkSize, line @ [_, ..]) => {
                match number(line.split(|&byte| byte == b';').next().unwrap_or(line), 16) {
                    0 => (Part::Trailer, 0),
                    length => (Part::ChunkSize, length),
                }
            }
            (part, _) => (part, 0),
        };
        self.seen.clear();
        end + 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Checks, after each piece, whether a request's headers are unfinished.
    fn follow(pieces: &[(&[u8], bool)]) {
        for step in [1, 7, usize::MAX] {
            let mut framing = Framing::default();
            for &(piece, is_in_head) in pieces {
                piece.chunks(step).for_each(|bytes| _ = framing.feed(bytes));
                assert_eq!(framing.is_in_head(), is_in_head, "{}", piece.escape_ascii());
            }
        }
    }

    #[test]
    fn headers_of_http1_are_told_from_bodies_of_either_kind() {
        follow(&[
            (b"POST / HTTP/1.1\r\nContent-Length: 9\r\n", true),
            (b"\r\nGET /", false),
            (b"\r\n\r\nGET / HTTP/1.1\r\n\r\nPO", true),
            (b"ST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nA;x\r\n0\r\n\r\nGET /", false),
            (b"\r\n0\r\nTrailer: 1\r\n\r\n\r\n", false),
            (b"G", true),
        ]);
    }

    #[test]
    fn headers_of_http2_last_until_their_last_frame_is_whole() {
        follow(&[
            (PREFACE, false),
            (b"\0\0\x02\x01\x04\0\0\0\x01a", true),
            (b"b\0\0\x02\0\0\0\0\0\x01a", false),
            (b"b\0\0\x01\x01\0\0\0\0\x03a", true),
            (b"\0\0\x01\x09\x04\0\0\0\x03a", false),
        ]);
    }
}
