//! Where Qdrant's gRPC API spells something differently from its REST API.
//!
//! Anything that is not listed keeps its name and shape. So an option that the REST API refuses is refused.

/// What a message is in JSON.
#[derive(Clone, Copy, PartialEq)]
pub enum Shape {
    Object,
    /// The value of the one field that it has been given.
    Bare,
    /// The object of the one field that it has been given, with that field's name as its `type`.
    Typed,
    /// Like `Bare`, but the older fields of a sparse vector make an object, even if it is empty. A client may give
    /// the older fields beside a newer one, which alone counts then.
    Vector,
    /// A date, as text.
    Timestamp,
}

/// What a field is in JSON.
#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    /// A member of this name. Lists that have one name are joined.
    Member(&'static str),
    /// The same, unless the field with this number is given.
    MemberUnless(&'static str, u32),
    /// Its own members are members of the object around it.
    Inline,
    /// It asks for a guarantee that Trellis always gives.
    Needless,
    /// These three are in the URL.
    Collection,
    IndexedField,
    Timeout,
}

pub fn shape(message: &str) -> Shape {
    match message {
        "Value"
        | "Struct"
        | "ListValue"
        | "PointId"
        | "PointsIdsList"
        | "GroupId"
        | "FacetValue"
        | "OrderValue"
        | "StartFrom"
        | "RepeatedStrings"
        | "RepeatedIntegers"
        | "Vectors"
        | "NamedVectors"
        | "VectorInput"
        | "ContextInput"
        | "DenseVector"
        | "MultiDenseVector"
        | "SparseIndices"
        | "VectorsSelector"
        | "WithVectorsSelector"
        | "WithPayloadSelector"
        | "WithPrefetchScoresSelector"
        | "VectorsConfig"
        | "VectorsConfigDiff"
        | "VectorParamsMap"
        | "VectorParamsDiffMap"
        | "SparseVectorConfig" => Shape::Bare,
        "Vector" => Shape::Vector,
        "PayloadIndexParams" => Shape::Typed,
        "Timestamp" => Shape::Timestamp,
        _ => Shape::Object,
    }
}

/// `of_type` is the name of the field's own message, if it is one.
pub fn role(message: &str, field: &'static str, of_type: &str) -> Role {
    Role::Member(match (message, field) {
        ("PointsUpdateOperation", "delete_deprecated" | "delete_points") => "delete",
        ("PointsUpdateOperation", "clear_payload_deprecated") => "clear_payload",
        _ if of_type == "PointsSelector" => return Role::Inline,
        ("Condition", "field" | "has_id" | "filter" | "has_vector")
        | ("Query", "nearest_with_mmr") => return Role::Inline,
        (_, "wait" | "ordering" | "read_consistency") => return Role::Needless,
        ("LookupLocation", "collection_name") => "collection",
        ("LookupLocation", "vector_name") => "vector",
        ("CreateAlias" | "AliasDescription", "collection_name") => field,
        (_, "collection_name") => return Role::Collection,
        ("DeleteFieldIndexCollection", "field_name") => return Role::IndexedField,
        (_, "timeout") => return Role::Timeout,
        ("CreateFieldIndexCollection", "field_type") => {
            return Role::MemberUnless("field_schema", 5);
        }
        (_, "field_index_params") => "field_schema",
        ("PayloadIndexParams", _) => field.trim_end_matches("_index_params"),
        ("Match", "keyword" | "integer" | "boolean") => "value",
        ("Match", "keywords" | "integers") => "any",
        ("Match", "except_keywords" | "except_integers") => "except",
        ("FieldCondition", "datetime_range") => "range",
        ("PayloadIncludeSelector", "fields") => "include",
        ("PayloadExcludeSelector", "fields") => "exclude",
        ("Vector", "data") => "values",
        ("DeletePointVectors" | "DeleteVectors", "vectors") => "vector",
        (_, "positive_vectors") => "positive",
        (_, "negative_vectors") => "negative",
        (_, "search_points" | "query_points" | "recommend_points") => "searches",
        (_, "vector_name") => "using",
        (_, "shard_key_selector") => "shard_key",
        (_, "vectors_config") => "vectors",
        (_, "sparse_vectors_config") => "sparse_vectors",
        _ => field,
    })
}

/// Whether a message's empty lists are left out. Protobuf cannot tell them from absent ones, and in a filter
/// that chooses the points of a write, an empty `should` is refused.
pub fn omits_empty_lists(message: &str) -> bool {
    message == "Filter"
}

/// The JSON of one of an enum's values.
pub fn spelling(of_enum: &str, value: &str) -> String {
    if value.starts_with("Unknown") || matches!(value, "Default" | "NULL_VALUE") {
        return "null".into();
    }
    if of_enum == "Distance" {
        return format!("\"{value}\"");
    }
    let (mut text, mut previous) = (String::new(), '_');
    for letter in value.trim_start_matches(of_enum).chars() {
        text.extend((letter.is_uppercase() && previous.is_lowercase()).then_some('_'));
        text.push(letter.to_ascii_lowercase());
        previous = letter;
    }
    format!("\"{text}\"")
}
