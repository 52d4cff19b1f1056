//! Writes an answer as protobuf. Points are written directly, and payloads and all else from their JSON.
//!
//! Each function returns `None` if its value does not fit the message.

use prost::encoding::{WireType, double, encode_key, encode_varint, float, string, uint32, uint64};
use trellis_api::Id;
use trellis_types::json_text;

use super::Method;
use super::rules::{Role, Shape};
use super::schema::{Field, Kind, Message};
use crate::ids::PointId;
use crate::reads::Shown;
use crate::{Answer, vectors};

type Out = Vec<u8>;

pub fn write(out: &mut Out, call: Method, answer: &Answer, seconds: f64) -> Option<()> {
    double::encode(call.reply.field("time")?.number, &seconds, out);
    call.result(out, call.reply, answer)
}

impl Method {
    /// Writes the fields of a message that has the answer as its `result`, or else is the answer.
    fn result(self, out: &mut Out, message: &Message, answer: &Answer) -> Option<()> {
        let Some(to) = message.field("result") else {
            let Answer::Plain(json) = answer else { return None };
            return object(out, message, &json.to_string());
        };
        match answer {
            Answer::Plain(json) => field(out, to, &json.to_string()),
            Answer::Points(points) | Answer::Found { points } => self.each_point(out, to, points),
            Answer::Failed { error, .. } => field(out, message.field("error")?, &error.to_string()),
            Answer::Page { points, next_page_offset } => {
                if let Some(next) = next_page_offset {
                    id(out, message.field("next_page_offset")?, next)?;
                }
                self.each_point(out, to, points)
            }
            Answer::Each(all) => all
                .iter()
                .try_for_each(|one| nested(out, to, |out, inner| self.result(out, inner, one))),
            Answer::Groups { groups } => nested(out, to, |out, inner| {
                groups.iter().try_for_each(|one| self.group(out, inner.field("groups")?, one))
            }),
            Answer::Point(_) | Answer::Group { .. } => None,
        }
    }

    fn group(self, out: &mut Out, to: &Field, group: &Answer) -> Option<()> {
        let Answer::Group { id, hits, lookup } = group else { return None };
        nested(out, to, |out, message| {
            field(out, message.field("id")?, &id.to_string())?;
            self.each_point(out, message.field("hits")?, hits)?;
            self.each_point(out, message.field("lookup")?, lookup.as_slice())
        })
    }

    fn each_point(self, out: &mut Out, to: &Field, points: &[Shown]) -> Option<()> {
        points
            .iter()
            .try_for_each(|one| nested(out, to, |out, message| self.point(out, message, one)))
    }

    fn point(self, out: &mut Out, message: &Message, point: &Shown) -> Option<()> {
        id(out, message.field("id")?, &point.id)?;
        if let Some(score) = &point.score {
            float::encode(message.field("score")?.number, score, out);
        }
        if let Some(payload) = &point.payload {
            field(out, message.field("payload")?, &payload.0)?;
        }
        if let Some(vectors) = &point.vector {
            nested(out, message.field("vectors")?, |out, any| self.all_vectors(out, any, vectors))?;
        }
        match &point.order_value {
            Some(value) => field(out, message.field("order_value")?, &value.to_string()),
            None => Some(()),
        }
    }

    fn all_vectors(self, out: &mut Out, any: &Message, vectors: &vectors::Shown) -> Option<()> {
        let named = match vectors {
            vectors::Shown::Unnamed(values) => {
                return self.vector(out, any.field("vector")?, values, None);
            }
            vectors::Shown::Named(named) => named,
        };
        nested(out, any.field("vectors")?, |out, map| {
            named.iter().try_for_each(|(name, it)| {
                nested(out, map.field("vectors")?, |out, entry| {
                    string::encode(entry.field("key")?.number, name, out);
                    self.vector(
                        out,
                        entry.field("value")?,
                        &it.values,
                        it.is_sparse.then_some(&it.indices),
                    )
                })
            })
        })
    }

    /// A sparse vector has `indices`.
    fn vector(
        self,
        out: &mut Out,
        to: &Field,
        values: &[f32],
        indices: Option<&[u32]>,
    ) -> Option<()> {
        let [kind, list] = if indices.is_some() { ["sparse", "values"] } else { ["dense", "data"] };
        nested(out, to, |out, any| {
            if self.has_older_vectors {
                float::encode_packed(any.field("data")?.number, values, out);
                if let Some(indices) = indices {
                    nested(out, any.field("indices")?, |out, list| {
                        list.field("data").map(|to| uint32::encode_packed(to.number, indices, out))
                    })?;
                }
            }
            nested(out, any.field(kind)?, |out, message| {
                float::encode_packed(message.field(list)?.number, values, out);
                indices.map_or(Some(()), |it| {
                    message.field("indices").map(|to| uint32::encode_packed(to.number, it, out))
                })
            })
        })
    }
}

fn id(out: &mut Out, to: &Field, PointId(id): &PointId) -> Option<()> {
    nested(out, to, |out, message| match id {
        Id::Integer(id) => message.field("num").map(|to| uint64::encode(to.number, id, out)),
        Id::String(id) => message.field("uuid").map(|to| string::encode(to.number, id, out)),
    })
}

/// Writes a field that is a message, whose own fields `fill` writes.
fn nested(
    out: &mut Out,
    to: &Field,
    fill: impl FnOnce(&mut Out, &Message) -> Option<()>,
) -> Option<()> {
    let message = to.message()?;
    encode_key(to.number, WireType::LengthDelimited, out);
    let start = out.len();
    fill(out, message)?;
    let (end, length) = (out.len(), out.len() - start);
    encode_varint(length as u64, out);
    let length_bytes = out.len() - end;
    out[start..].rotate_right(length_bytes);
    Some(())
}

fn field(out: &mut Out, to: &Field, json: &str) -> Option<()> {
    if to.entry().is_some() {
        json_text::members(json)?.into_iter().try_for_each(|(name, member)| {
            nested(out, to, |out, entry| {
                string::encode(entry.field("key")?.number, &name, out);
                value(out, entry.field("value")?, member)
            })
        })
    } else if to.is_repeated {
        json_text::items(json)?.into_iter().try_for_each(|item| value(out, to, item))
    } else {
        value(out, to, json)
    }
}

fn value(out: &mut Out, to: &Field, json: &str) -> Option<()> {
    let varint = match &to.kind {
        Kind::Message(_) => return nested(out, to, |out, message| object(out, message, json)),
        Kind::Float => return json.parse().ok().map(|it| float::encode(to.number, &it, out)),
        Kind::Double => return json.parse().ok().map(|it| double::encode(to.number, &it, out)),
        Kind::String if json.starts_with('"') => {
            return serde_json::from_str(json).ok().map(|it| string::encode(to.number, &it, out));
        }
        Kind::String => return None,
        Kind::Signed => json.parse::<i64>().ok()? as u64,
        Kind::Unsigned => json.parse().ok()?,
        Kind::Bool => json.parse::<bool>().ok()?.into(),
        Kind::Enum(values) => values.iter().find(|it| it.1 == json)?.0,
    };
    uint64::encode(to.number, &varint, out);
    Some(())
}

/// Writes the fields of a message.
fn object(out: &mut Out, message: &Message, json: &str) -> Option<()> {
    if message.shape == Shape::Bare {
        // The first field that fits is meant, but a whole number is an integer if it can be.
        let (start, is_double) = (out.len(), |it: &&Field| matches!(it.kind, Kind::Double));
        // An empty object is an empty map, and not a message with no fields.
        let is_unlikely = |it: &&Field| {
            json == "{}" && it.message().is_some_and(|it| !it.is_entry && it.shape != Shape::Bare)
        };
        let others = message.fields.iter().filter(|it| !is_double(it) && !is_unlikely(it));
        return others.chain(message.fields.iter().filter(is_double)).find_map(|to| {
            out.truncate(start);
            field(out, to, json)
        });
    }
    // A status such as "ok" is a flag of that name.
    if let Some(flag) = json.strip_prefix('"') {
        return value(out, message.field(flag.strip_suffix('"')?)?, "true");
    }
    let mut members = json_text::members(json)?.into_iter().filter(|it| it.1 != "null");
    members.try_for_each(|(name, member)| {
        let is_named = |it: &&Field| matches!(it.role, Role::Member(own) if own == name);
        field(out, message.fields.iter().find(is_named)?, member)
    })
}
