//! Reading requests and writing errors, so that every failure has the one documented shape.

use std::collections::BTreeMap;

use axum::Json;
use axum::body::to_bytes;
use axum::extract::{FromRequest, FromRequestParts, Path, Request};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use memchr::{memchr_iter, memchr2, memmem};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use trellis_api::{Error, ErrorBody, Result, limits};
use utoipa::openapi::{self, Content, Ref, RefOr, ResponseBuilder};
use utoipa::{IntoParams, IntoResponses};

use crate::gateway::call::Call;

/// A larger body is parsed on another thread, because it would hold up this thread's searches for
/// over a millisecond.
const MAX_INLINE_BYTES: usize = 128 << 10;
/// The longest JSON string that is accepted. The parser's error quotes an unexpected string in
/// full, which can take six times the string's length.
const MAX_STRING_BYTES: usize = MAX_INLINE_BYTES;
const MAX_MESSAGE_CHARS: usize = 300;
const OWN_ADVICE: &str = "/openapi.json gives the fields and their types";

/// An error on its way to an HTTP client.
pub struct Failed(Error);

impl From<Error> for Failed {
    fn from(error: Error) -> Self {
        Self(error)
    }
}

impl IntoResponse for Failed {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.0.code.http_status()).expect("a valid status");
        (status, Json(ErrorBody { error: self.0 })).into_response()
    }
}

/// The failures of any route, for the OpenAPI document.
pub struct Failures;

impl IntoResponses for Failures {
    fn responses() -> BTreeMap<String, RefOr<openapi::Response>> {
        let failure = |(statuses, meaning): (&str, &str)| {
            let body = Content::new(Some(Ref::from_schema_name("ErrorBody")));
            let response = ResponseBuilder::new().description(meaning);
            (statuses.to_owned(), response.content("application/json", body).into())
        };
        [("4XX", "The request changed nothing"), ("5XX", "The cluster cannot do it now")]
            .map(failure)
            .into()
    }
}

#[derive(IntoParams)]
#[into_params(parameter_in = Path)]
pub struct Name {
    /// The collection's name.
    #[param(pattern = "^[A-Za-z0-9_-][A-Za-z0-9_.-]*$", max_length = 128, example = "photos")]
    pub collection: String,
}

impl<S: Send + Sync> FromRequestParts<S> for Name {
    type Rejection = Failed;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Failed> {
        match Path::from_request_parts(parts, state).await {
            Ok(Path(collection)) => Ok(Self { collection }),
            Err(_) => Err(Error::invalid("give the collection a name in ASCII").into()),
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Deletion {
    /// Finish even if a partition has lost the disks of a majority of its replicas. Every server
    /// must be up, since a server that is merely cut off would go on answering from the collection.
    #[serde(default)]
    pub force: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Since {
    /// Leave out what was logged before this time, in microseconds since 1970.
    #[serde(default)]
    #[param(format = "uint64")]
    pub since_us: u64,
}

/// A JSON body. The `Content-Type` is not looked at, so that plain `curl -d` works.
pub struct JsonBody<T>(pub T);

impl<S: Sync, T: DeserializeOwned + Send + 'static> FromRequest<S> for JsonBody<T> {
    type Rejection = Failed;

    async fn from_request(request: Request, _: &S) -> Result<Self, Failed> {
        let call: Call = request.extensions().get().cloned().expect("its connection adds one");
        let bytes = to_bytes(request.into_body(), usize::MAX).await;
        let bytes = bytes.expect("its connection has read it whole");
        Ok(Self(parse_body(&call, bytes, OWN_ADVICE).await?))
    }
}

/// `advice` says where the sender of a body that does not fit can find what would.
pub async fn parse_body<T: DeserializeOwned + Send + 'static>(
    call: &Call,
    bytes: Bytes,
    advice: &'static str,
) -> Result<T> {
    if bytes.len() <= MAX_INLINE_BYTES {
        return parse(&bytes, advice);
    }
    call.claim(parsed_bytes(&bytes)).await?;
    call.offload(move || check_strings(&bytes).and_then(|()| parse(&bytes, advice))).await?
}

/// Text is copied, and a number that took two bytes with its comma takes two more. Each named vector has a list.
fn parsed_bytes(json: &[u8]) -> usize {
    let lists = if names_vectors(json) { memchr_iter(b'[', json).count() } else { 0 };
    json.len() + 2 * memchr_iter(b',', json).count() + limits::named_vector_bytes(lists)
}

/// Whether any member `vector` or `vectors` is an object.
fn names_vectors(json: &[u8]) -> bool {
    const NAME: &[u8] = b"\"vector";
    memmem::find_iter(json, NAME).any(|at| {
        let mut rest = json[at + NAME.len()..].iter();
        rest.find(|byte| !b"s\": \t\r\n".contains(byte)) == Some(&b'{')
    })
}

fn check_strings(json: &[u8]) -> Result<()> {
    let (mut opened_at, mut at) = (None, 0);
    while let Some(skipped) = json.get(at..).and_then(|rest| memchr2(b'"', b'\\', rest)) {
        at += skipped;
        if opened_at.is_some_and(|start| at - start > MAX_STRING_BYTES) {
            let most_kib = MAX_STRING_BYTES >> 10;
            return Err(Error::invalid(format!("send no string longer than {most_kib} KiB")));
        }
        if json[at] == b'"' {
            opened_at = opened_at.xor(Some(at));
        } else {
            at += 1;
        }
        at += 1;
    }
    Ok(())
}

fn parse<T: DeserializeOwned>(bytes: &[u8], advice: &str) -> Result<T> {
    // Require an object, because Serde would also accept an array of the fields' values.
    if !bytes.trim_ascii_start().starts_with(b"{") {
        return Err(Error::invalid(format!("send a JSON object as the body; {advice}")));
    }
    serde_json::from_slice(bytes).map_err(|error| explain::<T>(bytes, &error, advice))
}

/// Builds the error message, parsing the body again to find the field at fault. Tracking the path
/// in the first parse would slow down every valid request.
fn explain<T: DeserializeOwned>(bytes: &[u8], error: &serde_json::Error, advice: &str) -> Error {
    let again =
        serde_path_to_error::deserialize::<_, T>(&mut serde_json::Deserializer::from_slice(bytes));
    let path = again.err().map(|error| error.path().to_string());
    let place = path.filter(|path| path != "." && !path.contains('?'));
    let place = place.map_or_else(|| "the body".to_owned(), |path| format!("`{path}`"));
    let problem: String = format!("{place}: {error}").chars().take(MAX_MESSAGE_CHARS).collect();
    let advice = match error.is_data() {
        true => advice,
        false => {
            "send valid JSON: a vector's numbers must be finite in 32 bits, and never NaN or Infinity"
        }
    };
    Error::invalid(format!("{problem}; {advice}"))
}

#[cfg(test)]
mod tests {
    use trellis_api::UpsertRequest;

    use super::*;

    fn message(body: &str) -> String {
        parse::<UpsertRequest>(body.as_bytes(), OWN_ADVICE).unwrap_err().message
    }

    #[test]
    fn an_error_names_the_field_at_fault() {
        let nan = message(r#"{"points": [{"id": 1, "vector": [0, NaN]}]}"#);
        assert!(nan.starts_with("`points[0].vector[1]`") && nan.contains("NaN"), "{nan}");
        assert!(message(r#"{"points": [{"id": -1}]}"#).starts_with("`points[0].id`"));
        assert!(message("{}").contains("missing field `points`"));
    }

    #[test]
    fn a_huge_string_or_list_is_refused_before_it_is_held() {
        let quoted = |text: &str| format!(r#"{{"a\"": "{}"}}"#, text.repeat(100_000));
        assert!(check_strings(quoted(r#"x\""#).as_bytes()).is_err());
        assert!(check_strings(quoted(r#"", ""#).as_bytes()).is_ok());
        let unfinished = format!(r#"{{"points": [{}"#, "[0, [0]],".repeat(10_001));
        assert!(message(&unfinished).contains("at most 10000"));
    }

    #[test]
    fn parsing_claims_the_memory_of_both_vectors_and_payloads() {
        for (floats, letters) in [(1, 60_000), (4096, 1), (4096, 8000)] {
            let payload = serde_json::json!({"text": "x".repeat(letters)});
            let point = serde_json::json!({"id": 1, "vector": vec![0; floats], "payload": payload});
            let body = serde_json::json!({"points": [point]}).to_string();
            let point = &parse::<UpsertRequest>(body.as_bytes(), OWN_ADVICE).unwrap().points[0];
            assert!(parsed_bytes(body.as_bytes()) >= 4 * floats + point.payload().len());
        }
    }

    #[test]
    fn an_error_does_not_echo_a_huge_value() {
        assert!(message(&format!(r#"{{"points": "{}"}}"#, "x".repeat(100_000))).len() < 400);
    }
}
