//! Qdrant's messages, from their descriptors, with the rules already applied.

use std::collections::HashMap;
use std::sync::LazyLock;

use prost::Message as _;
use prost_types::field_descriptor_proto::{Label, Type};
use prost_types::{DescriptorProto, EnumDescriptorProto, FieldDescriptorProto, FileDescriptorSet};

use super::rules::{self, Role, Shape};

/// No message has more.
pub const MAX_FIELDS: usize = 24;

static DESCRIPTORS: LazyLock<FileDescriptorSet> = LazyLock::new(|| {
    let bytes = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));
    FileDescriptorSet::decode(&bytes[..]).expect("the build wrote them")
});
pub static SCHEMA: LazyLock<Schema> = LazyLock::new(Schema::new);

pub struct Schema {
    pub messages: Vec<Message>,
    /// By its path, the positions of each call's request and reply among the messages.
    pub methods: HashMap<String, (usize, usize)>,
}

pub struct Message {
    pub name: &'static str,
    pub shape: Shape,
    pub fields: Vec<Field>,
    /// Whether it is a key and a value of a map.
    pub is_entry: bool,
    /// Whether all of its fields are alternatives.
    pub is_union: bool,
    pub omits_empty_lists: bool,
}

pub struct Field {
    pub name: &'static str,
    pub number: u32,
    pub role: Role,
    pub kind: Kind,
    pub is_repeated: bool,
    /// Whether its absence stands for its type's default.
    pub has_default: bool,
}

pub enum Kind {
    Float,
    Double,
    Signed,
    Unsigned,
    Bool,
    String,
    /// Each value's number and JSON.
    Enum(Vec<(u64, String)>),
    /// Its position among the messages.
    Message(usize),
}

impl Message {
    pub fn field(&self, name: &str) -> Option<&Field> {
        self.fields.iter().find(|field| field.name == name)
    }
}

impl Field {
    pub fn message(&self) -> Option<&'static Message> {
        if let Kind::Message(at) = self.kind { Some(&SCHEMA.messages[at]) } else { None }
    }

    /// The message of its entries, if it is a map.
    pub fn entry(&self) -> Option<&'static Message> {
        self.message().filter(|message| message.is_entry)
    }
}

/// Every type of the files, with its full name.
#[derive(Default)]
struct Types {
    messages: Vec<(String, &'static DescriptorProto)>,
    enums: HashMap<String, &'static EnumDescriptorProto>,
}

impl Schema {
    fn new() -> Self {
        let (mut types, mut methods) = (Types::default(), HashMap::new());
        for file in &DESCRIPTORS.file {
            types.add(&format!(".{}", file.package()), &file.message_type, &file.enum_type);
        }
        for service in DESCRIPTORS.file.iter().flat_map(|file| &file.service) {
            for method in &service.method {
                let path = format!("{}{}/{}", super::PATH_PREFIX, service.name(), method.name());
                let both =
                    (types.position(method.input_type()), types.position(method.output_type()));
                methods.insert(path, both);
            }
        }
        Self { messages: types.messages.iter().map(|it| types.message(it.1)).collect(), methods }
    }
}

impl Types {
    fn add(
        &mut self,
        scope: &str,
        messages: &'static [DescriptorProto],
        enums: &'static [EnumDescriptorProto],
    ) {
        self.enums.extend(enums.iter().map(|one| (format!("{scope}.{}", one.name()), one)));
        for message in messages {
            let name = format!("{scope}.{}", message.name());
            self.add(&name, &message.nested_type, &message.enum_type);
            self.messages.push((name, message));
        }
    }

    fn position(&self, name: &str) -> usize {
        self.messages.iter().position(|it| it.0 == name).expect("the files have been compiled")
    }

    fn message(&self, message: &'static DescriptorProto) -> Message {
        let (name, fields) = (message.name(), &message.field);
        assert!(fields.len() <= MAX_FIELDS, "{name} has too many fields");
        let is_alternative =
            |it: &FieldDescriptorProto| it.oneof_index.is_some() && !it.proto3_optional();
        Message {
            name,
            shape: rules::shape(name),
            fields: fields.iter().map(|field| self.field(name, field)).collect(),
            is_entry: message.options.as_ref().is_some_and(|options| options.map_entry()),
            is_union: !fields.is_empty() && fields.iter().all(is_alternative),
            omits_empty_lists: rules::omits_empty_lists(name),
        }
    }

    fn field(&self, message: &str, field: &'static FieldDescriptorProto) -> Field {
        let of_type = field.type_name().rsplit('.').next().unwrap_or_default();
        let kind = match field.r#type() {
            Type::Float => Kind::Float,
            Type::Double => Kind::Double,
            Type::Int32 | Type::Int64 => Kind::Signed,
            Type::Uint32 | Type::Uint64 => Kind::Unsigned,
            Type::Bool => Kind::Bool,
            Type::String => Kind::String,
            Type::Enum => {
                let values = self.enums[field.type_name()].value.iter();
                let spelt =
                    values.map(|it| (it.number() as u64, rules::spelling(of_type, it.name())));
                Kind::Enum(spelt.collect())
            }
            Type::Message => Kind::Message(self.position(field.type_name())),
            other => panic!("{message} has a field of type {other:?}"),
        };
        let is_repeated = field.label() == Label::Repeated;
        Field {
            name: field.name(),
            number: field.number() as u32,
            role: rules::role(message, field.name(), of_type),
            is_repeated,
            has_default: is_repeated
                || field.oneof_index.is_none() && field.r#type() != Type::Message,
            kind,
        }
    }
}
