//! Rewrites a protobuf request as JSON. It builds no tree, which could take fifty times the request's size.

use chrono::{DateTime, SecondsFormat};
use prost::encoding::{WireType, decode_key, decode_varint};
use serde::Serialize;
use trellis_api::{Error, ErrorCode, Result, limits};

use super::Head;
use super::rules::{Role, Shape};
use super::schema::{Field, Kind, MAX_FIELDS, Message};
use crate::unsupported;
use crate::values::Floats;

/// Each level of a payload takes two messages.
const MAX_DEPTH: usize = 2 * limits::MAX_PAYLOAD_DEPTH + 8;
/// The JSON may be this many times as long as its request, and `SLACK_BYTES` more. A control character
/// takes six bytes.
const MAX_EXPANSION: usize = 6;
const SLACK_BYTES: usize = 256 << 10;

pub fn to_json(message: &Message, bytes: &[u8]) -> Result<(Head, Vec<u8>)> {
    let mut writer = Writer {
        head: Head::default(),
        json: Vec::with_capacity(2 * bytes.len() + 256),
        max_bytes: MAX_EXPANSION * bytes.len() + SLACK_BYTES,
        depth: 0,
    };
    writer.message(message, bytes)?;
    Ok((writer.head, writer.json))
}

/// One occurrence of a field.
#[derive(Clone, Copy)]
enum Wire<'a> {
    Varint(u64),
    Fixed(&'a [u8]),
    Delimited(&'a [u8]),
}

fn damaged<E>(_: E) -> Error {
    Error::invalid("the request is not valid protobuf for this call")
}

fn not_finite(field: &Field) -> Error {
    Error::invalid(format!("give only finite numbers in `{}`", field.name))
}

fn take<'a>(bytes: &mut &'a [u8]) -> Result<(u32, Wire<'a>)> {
    let (number, kind) = decode_key(bytes).map_err(damaged)?;
    let (length, wire): (_, fn(_) -> _) = match kind {
        WireType::Varint => {
            return Ok((number, Wire::Varint(decode_varint(bytes).map_err(damaged)?)));
        }
        WireType::ThirtyTwoBit => (4, Wire::Fixed),
        WireType::SixtyFourBit => (8, Wire::Fixed),
        WireType::LengthDelimited => (decode_varint(bytes).map_err(damaged)?, Wire::Delimited),
        WireType::StartGroup | WireType::EndGroup => return Err(damaged(())),
    };
    Ok((number, wire(bytes.split_off(..length as usize).ok_or(()).map_err(damaged)?)))
}

/// For each of a message's fields, the bytes from its first occurrence to its last.
struct Given<'a>([&'a [u8]; MAX_FIELDS]);

impl<'a> Given<'a> {
    fn find(message: &Message, bytes: &'a [u8]) -> Result<Self> {
        let (mut spans, mut rest) = ([(0, 0); MAX_FIELDS], bytes);
        while !rest.is_empty() {
            let start = bytes.len() - rest.len();
            let (number, _) = take(&mut rest)?;
            let unknown = || unsupported(&format!("field {number} of `{}`", message.name));
            let at =
                message.fields.iter().position(|it| it.number == number).ok_or_else(unknown)?;
            let (field, is_first) = (&message.fields[at], spans[at].1 == 0);
            if !is_first && !field.is_repeated {
                return Err(Error::invalid(format!("give `{}` only once", field.name)));
            }
            spans[at] = (if is_first { start } else { spans[at].0 }, bytes.len() - rest.len());
        }
        Ok(Self(spans.map(|(start, end)| &bytes[start..end])))
    }

    fn fields<'m>(&self, of: &'m Message) -> impl Iterator<Item = (&'m Field, &'a [u8])> {
        of.fields.iter().zip(self.0)
    }

    fn present<'m>(&self, of: &'m Message) -> impl Iterator<Item = (&'m Field, &'a [u8])> {
        self.fields(of).filter(|(_, span)| !span.is_empty())
    }
}

/// The value of a field that is not repeated.
fn single<'a>(field: &Field, mut span: &'a [u8]) -> Result<Wire<'a>> {
    Ok(match field.kind {
        _ if !span.is_empty() => take(&mut span)?.1,
        Kind::Float => Wire::Fixed(&[0; 4]),
        Kind::Double => Wire::Fixed(&[0; 8]),
        Kind::String | Kind::Message(_) => Wire::Delimited(&[]),
        _ => Wire::Varint(0),
    })
}

impl<'a> Wire<'a> {
    fn number(self) -> Result<u64> {
        if let Self::Varint(number) = self { Ok(number) } else { Err(damaged(())) }
    }

    fn bytes(self) -> Result<&'a [u8]> {
        if let Self::Delimited(bytes) = self { Ok(bytes) } else { Err(damaged(())) }
    }

    fn text(self) -> Result<&'a str> {
        str::from_utf8(self.bytes()?).map_err(damaged)
    }

    fn fixed<const N: usize>(self) -> Result<[u8; N]> {
        if let Self::Fixed(bytes) = self {
            bytes.try_into().map_err(damaged)
        } else {
            Err(damaged(()))
        }
    }
}

struct Writer {
    head: Head,
    json: Vec<u8>,
    max_bytes: usize,
    depth: usize,
}

impl Writer {
    fn message(&mut self, message: &Message, bytes: &[u8]) -> Result<()> {
        let given = self.enter(message, bytes)?;
        let mut present = given.present(message);
        match (message.shape, present.next(), present.next()) {
            (Shape::Timestamp, ..) => self.timestamp(message, &given)?,
            (Shape::Bare, Some((field, span)), None) => self.field(field, &[(field, span)])?,
            (Shape::Vector, None, _) => self.json.extend(b"[]"),
            (Shape::Vector, ..)
                if let Some((field, span)) = given.present(message).last()
                    && !matches!(field.name, "indices" | "vectors_count") =>
            {
                self.field(field, &[(field, span)])?
            }
            (Shape::Bare, None, _) if message.is_union => self.json.extend(b"null"),
            (Shape::Bare, None, _) => self.field(&message.fields[0], &[])?,
            (Shape::Typed, Some((field @ &Field { role: Role::Member(name), .. }, span)), _) => {
                self.json.push(b'{');
                self.name("type");
                self.plain(&name);
                self.inline(field, span)?;
                self.json.push(b'}');
            }
            _ => {
                self.json.push(b'{');
                self.members(message, &given)?;
                self.json.push(b'}');
            }
        }
        self.depth -= 1;
        Ok(())
    }

    fn enter<'a>(&mut self, message: &Message, bytes: &'a [u8]) -> Result<Given<'a>> {
        self.depth += 1;
        if self.depth > MAX_DEPTH {
            return Err(Error::invalid("the request is nested too deeply"));
        }
        if self.json.len() > self.max_bytes {
            let advice = "the request has too many empty parts; send smaller batches";
            return Err(Error::new(ErrorCode::TooLarge, advice));
        }
        let given = Given::find(message, bytes)?;
        // A payload's value may have no kind, which stands for null.
        let allowed = usize::from(message.name != "Value")..=1;
        if message.is_union && !allowed.contains(&given.present(message).count()) {
            return Err(Error::invalid(format!("give exactly one field of `{}`", message.name)));
        }
        Ok(given)
    }

    fn members(&mut self, message: &Message, given: &Given) -> Result<()> {
        for (field, span) in given.fields(message) {
            if span.is_empty() && (!field.has_default || message.omits_empty_lists) {
                continue;
            }
            match field.role {
                Role::MemberUnless(_, other)
                    if given.present(message).any(|it| it.0.number == other) => {}
                Role::Member(name) if field.is_repeated => {
                    let joined = given.fields(message).filter(|it| it.0.role == field.role);
                    let joined = Vec::from_iter(joined);
                    if joined[0].0.number == field.number {
                        self.name(name);
                        self.field(field, &joined)?;
                    }
                }
                Role::Member(name) | Role::MemberUnless(name, _) => {
                    self.name(name);
                    self.value(field, single(field, span)?)?;
                }
                Role::Inline => self.inline(field, span)?,
                Role::Needless => {}
                Role::Collection => self.note_collection(single(field, span)?.text()?)?,
                Role::IndexedField => self.head.field = single(field, span)?.text()?.into(),
                Role::Timeout if self.depth > 1 => {}
                Role::Timeout => self.head.timeout_s = Some(single(field, span)?.number()?),
            }
        }
        Ok(())
    }

    fn inline(&mut self, field: &Field, span: &[u8]) -> Result<()> {
        let message = field.message().expect("only messages are inlined");
        let given = self.enter(message, single(field, span)?.bytes()?)?;
        self.members(message, &given)?;
        self.depth -= 1;
        Ok(())
    }

    /// A batch has the name first, and each of its searches may have it again.
    fn note_collection(&mut self, name: &str) -> Result<()> {
        if self.depth == 1 {
            self.head.collection = name.into();
        } else if !name.is_empty() && name != self.head.collection {
            return Err(Error::invalid("a batch searches one collection"));
        }
        Ok(())
    }

    /// Writes a field, from these occurrences of it and of any that are joined to it.
    fn field(&mut self, field: &Field, spans: &[(&Field, &[u8])]) -> Result<()> {
        if !field.is_repeated {
            return self.value(field, single(field, spans.first().map_or(&[], |it| it.1))?);
        }
        let &[open, close] = if field.entry().is_some() { b"{}" } else { b"[]" };
        self.json.push(open);
        let mut floats = Vec::new();
        for &(field, mut span) in spans {
            while !span.is_empty() {
                match (take(&mut span)?, &field.kind) {
                    ((number, _), _) if number != field.number => {}
                    ((_, Wire::Delimited(bytes) | Wire::Fixed(bytes)), Kind::Float) => {
                        floats.extend(bytes)
                    }
                    ((_, wire), _) => self.items(field, wire)?,
                }
            }
        }
        match floats.as_chunks() {
            ([], []) => {}
            (all, []) if all.iter().all(|&one| f32::from_le_bytes(one).is_finite()) => {
                Floats::write_packed(&floats, &mut self.json)
            }
            _ => return Err(not_finite(field)),
        }
        self.json.push(close);
        Ok(())
    }

    /// Writes one occurrence of a repeated field, which may pack many numbers.
    fn items(&mut self, field: &Field, wire: Wire) -> Result<()> {
        if let Some(entry) = field.entry() {
            let ([key, value], given) = (&entry.fields[..], Given::find(entry, wire.bytes()?)?)
            else {
                unreachable!("an entry has two fields")
            };
            self.name(single(key, given.0[0])?.text()?);
            return self.value(value, single(value, given.0[1])?);
        }
        match (&field.kind, wire) {
            (Kind::Signed | Kind::Unsigned, Wire::Delimited(mut packed)) => {
                while !packed.is_empty() {
                    self.item(field, Wire::Varint(decode_varint(&mut packed).map_err(damaged)?))?;
                }
                Ok(())
            }
            _ => self.item(field, wire),
        }
    }

    fn item(&mut self, field: &Field, wire: Wire) -> Result<()> {
        self.separate();
        self.value(field, wire)
    }

    fn value(&mut self, field: &Field, wire: Wire) -> Result<()> {
        match &field.kind {
            Kind::Float => match f32::from_le_bytes(wire.fixed()?) {
                number if number.is_finite() => self.plain(&number),
                _ => return Err(not_finite(field)),
            },
            Kind::Double => match f64::from_le_bytes(wire.fixed()?) {
                number if number.is_finite() => self.plain(&number),
                _ => return Err(not_finite(field)),
            },
            Kind::Signed => self.plain(&(wire.number()? as i64)),
            Kind::Unsigned => self.plain(&wire.number()?),
            Kind::Bool => self.plain(&(wire.number()? != 0)),
            Kind::String => self.plain(&wire.text()?),
            Kind::Enum(values) => {
                let number = wire.number()?;
                let unknown = || unsupported(&format!("{number} as `{}`", field.name));
                let (_, json) = values.iter().find(|it| it.0 == number).ok_or_else(unknown)?;
                self.json.extend(json.as_bytes());
            }
            Kind::Message(_) => self.message(field.message().expect("it is one"), wire.bytes()?)?,
        }
        Ok(())
    }

    fn timestamp(&mut self, message: &Message, given: &Given) -> Result<()> {
        let part = |at: usize| single(&message.fields[at], given.0[at])?.number();
        let nanos = part(1)?.try_into().map_err(damaged)?;
        let date = DateTime::from_timestamp(part(0)? as i64, nanos);
        let date = date.ok_or_else(|| Error::invalid("a timestamp is out of range"))?;
        self.plain(&date.to_rfc3339_opts(SecondsFormat::AutoSi, true));
        Ok(())
    }

    fn name(&mut self, name: &str) {
        self.separate();
        self.plain(&name);
        self.json.push(b':');
    }

    fn separate(&mut self) {
        if !matches!(self.json.last(), Some(b'{' | b'[')) {
            self.json.push(b',');
        }
    }

    fn plain(&mut self, value: &impl Serialize) {
        serde_json::to_writer(&mut self.json, value).expect("a number or a string always fits");
    }
}
