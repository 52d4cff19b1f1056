//! The protobuf API as it is on the wire: every field of every call, by its number and its type.

use prost::Message;
use protox::prost_reflect::{
    DescriptorPool, DynamicMessage, FieldDescriptor, Kind, MapKey, MessageDescriptor, Value,
};
use trellis_golden::{Additions, FieldLayout, Samples, check_layout, pin};

#[test]
fn golden_protobuf_is_unchanged() {
    let files = protox::compile(["trellis.proto", "import.proto"], ["proto"]).unwrap();
    let pool = DescriptorPool::from_file_descriptor_set(files).unwrap();
    let (mut layout, mut samples) = (FieldLayout::default(), Samples::new());
    for service in pool.services() {
        for call in service.methods() {
            let sides = [
                ("request", call.input(), call.is_client_streaming()),
                ("reply", call.output(), call.is_server_streaming()),
            ];
            for (side, message, is_stream) in sides {
                // A call's name is its path in gRPC, so unlike a field's name it is on the wire.
                let position = format!("{}/{}/{side}", service.full_name(), call.name());
                layout.add(&position, if is_stream { "stream" } else { "unary" }, &position);
                let mut walk = Walk { layout: &mut layout, enclosing: Vec::new() };
                for (label, sample) in walk.samples(&message, &position, &position) {
                    samples.insert(label, sample.encode_to_vec());
                }
            }
        }
    }
    check_layout("protobuf", &layout, Additions::AreCompatible);
    pin("protobuf", samples);
}

struct Walk<'a> {
    layout: &'a mut FieldLayout,
    enclosing: Vec<MessageDescriptor>,
}

impl Walk<'_> {
    /// One message for each field at any depth, with only that field set, labelled by its numbers.
    fn samples(
        &mut self,
        of: &MessageDescriptor,
        position: &str,
        name: &str,
    ) -> Vec<(String, DynamicMessage)> {
        if self.enclosing.contains(of) {
            return Vec::new();
        }
        self.enclosing.push(of.clone());
        let mut samples = Vec::new();
        for field in of.fields() {
            let position = format!("{position}.{}", field.number());
            let name = format!("{name}.{}", field.name());
            self.layout.add(&position, kind_of(&field), &name);
            for (label, value) in self.values(&field, &position, &name) {
                let mut message = DynamicMessage::new(of.clone());
                message.set_field(
                    &field,
                    if field.is_list() { Value::List(vec![value]) } else { value },
                );
                samples.push((label, message));
            }
        }
        self.enclosing.pop();
        samples
    }

    fn values(
        &mut self,
        field: &FieldDescriptor,
        position: &str,
        name: &str,
    ) -> Vec<(String, Value)> {
        let value = match field.kind() {
            Kind::Message(entry) if field.is_map() => {
                let key = self.values(&entry.map_entry_key_field(), position, name).remove(0).1;
                let key: MapKey = key.into_map_key().unwrap();
                let values = self.values(&entry.map_entry_value_field(), position, name);
                let map = |(label, value)| (label, Value::Map([(key.clone(), value)].into()));
                return values.into_iter().map(map).collect();
            }
            Kind::Message(message) => {
                let empty = (position.to_owned(), DynamicMessage::new(message.clone()));
                let samples = self.samples(&message, position, name).into_iter().chain([empty]);
                return samples.map(|(label, sample)| (label, Value::Message(sample))).collect();
            }
            Kind::Enum(choices) => {
                let mut values = Vec::new();
                for choice in choices.values() {
                    let position = format!("{position}={}", choice.number());
                    self.layout.add(&position, "variant", format!("{name}={}", choice.name()));
                    values.push((position, Value::EnumNumber(choice.number())));
                }
                return values;
            }
            Kind::Double => Value::F64(1.5),
            Kind::Float => Value::F32(1.5),
            Kind::Int32 | Kind::Sint32 | Kind::Sfixed32 => Value::I32(-300),
            Kind::Int64 | Kind::Sint64 | Kind::Sfixed64 => Value::I64(-300),
            Kind::Uint32 | Kind::Fixed32 => Value::U32(300),
            Kind::Uint64 | Kind::Fixed64 => Value::U64(1 << 40),
            Kind::Bool => Value::Bool(true),
            Kind::String => Value::String("text".into()),
            Kind::Bytes => Value::Bytes("bytes".into()),
        };
        vec![(position.to_owned(), value)]
    }
}

fn kind_of(field: &FieldDescriptor) -> String {
    let kind = match field.kind() {
        Kind::Message(_) if field.is_map() => "map".to_owned(),
        Kind::Message(_) => "message".to_owned(),
        Kind::Enum(_) => "enum".to_owned(),
        scalar => format!("{scalar:?}"),
    };
    kind + if field.is_list() {
        "*"
    } else if field.supports_presence() {
        "?"
    } else {
        ""
    }
}
