//! The API's single error type, and how HTTP and gRPC each carry it.

use serde::de::IntoDeserializer;
use serde::de::value::{Error as ParseError, StrDeserializer};
use serde::{Deserialize, Serialize};
use tonic::metadata::MetadataValue;
use tonic::{Code, Status};
use utoipa::ToSchema;

use crate::proto;

/// The gRPC metadata key that holds the exact [`ErrorCode`], which gRPC's own codes cannot express.
/// gRPC libraries also generate statuses themselves, so the key shows that a status came from
/// Trellis.
const CODE_KEY: &str = "trellis-error";

/// The kind of a failure, for programs to act on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// The request is malformed, or a value in it is out of range.
    InvalidArgument,
    /// The call needs TLS and an API key.
    Unauthenticated,
    /// The API key does not allow this call, or a foreign web page made it.
    PermissionDenied,
    /// There is no such collection or route.
    NotFound,
    /// The route does not take this HTTP method.
    MethodNotAllowed,
    /// A collection of this name exists with other settings.
    AlreadyExists,
    /// The request or its reply is larger than one message may be.
    TooLarge,
    /// The server rejected the request before starting on it.
    Overloaded,
    /// A server or a majority that the call needs cannot be reached.
    Unavailable,
    /// Time ran out. What was asked for may still happen.
    DeadlineExceeded,
    /// Something failed that should not have.
    Internal,
}

impl ErrorCode {
    /// The code as it appears on the wire.
    pub fn name(self) -> &'static str {
        self.forms().0
    }

    pub fn http_status(self) -> u16 {
        self.forms().1
    }

    /// Whether the request itself is at fault, so that no server would accept it.
    pub fn blames_request(self) -> bool {
        self != Self::Overloaded && self.http_status() < 500
    }

    fn forms(self) -> (&'static str, u16, Code) {
        match self {
            Self::InvalidArgument => ("invalid_argument", 400, Code::InvalidArgument),
            Self::Unauthenticated => ("unauthenticated", 401, Code::Unauthenticated),
            Self::PermissionDenied => ("permission_denied", 403, Code::PermissionDenied),
            Self::NotFound => ("not_found", 404, Code::NotFound),
            Self::MethodNotAllowed => ("method_not_allowed", 405, Code::Unimplemented),
            Self::AlreadyExists => ("already_exists", 409, Code::AlreadyExists),
            Self::TooLarge => ("too_large", 413, Code::OutOfRange),
            Self::Overloaded => ("overloaded", 429, Code::ResourceExhausted),
            Self::Internal => ("internal", 500, Code::Internal),
            Self::Unavailable => ("unavailable", 503, Code::Unavailable),
            Self::DeadlineExceeded => ("deadline_exceeded", 504, Code::DeadlineExceeded),
        }
    }

    fn from_name(name: &str) -> Option<Self> {
        let name: StrDeserializer<ParseError> = name.into_deserializer();
        Self::deserialize(name).ok()
    }
}

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize, ToSchema)]
#[error("{message}")]
pub struct Error {
    pub code: ErrorCode,
    /// What went wrong and what to change, for people.
    pub message: String,
}

/// The body of every HTTP reply with a status of 400 or more.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErrorBody {
    pub error: Error,
}

impl Error {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, message: message.into() }
    }

    pub fn invalid(message: impl Into<String>) -> Self {
        Self::new(ErrorCode::InvalidArgument, message)
    }

    pub fn unavailable(message: impl Into<String>) -> Self {
        Self::new(ErrorCode::Unavailable, message)
    }

    pub fn timed_out(message: impl Into<String>) -> Self {
        Self::new(ErrorCode::DeadlineExceeded, message)
    }

    pub fn internal(cause: impl ToString) -> Self {
        Self::new(ErrorCode::Internal, cause.to_string())
    }

    /// This error, for a change that may have been made. `Unavailable` and `Overloaded` would say
    /// that it was not.
    pub fn in_doubt(self) -> Self {
        match self.code {
            ErrorCode::Unavailable | ErrorCode::Overloaded => {
                Self::timed_out(format!("{}; the change may have been made", self.message))
            }
            _ => self,
        }
    }

    pub fn no_such_collection(name: &str) -> Self {
        if trellis_types::CollectionId::pinned_by(name).is_some() {
            let message = format!("there is no collection `{name}`; it may have been deleted");
            return Self::new(ErrorCode::NotFound, message);
        }
        let advice = format!("create it with PUT /v1/collections/{name} or `trellis import`");
        Self::new(ErrorCode::NotFound, format!("there is no collection `{name}`; {advice}"))
    }

    /// The error that a Trellis server put in `status`, or `None` if the transport generated the
    /// status.
    pub fn sent_by_server(status: &Status) -> Option<Self> {
        let code = ErrorCode::from_name(status.metadata().get(CODE_KEY)?.to_str().ok()?)?;
        Some(Self::new(code, status.message()))
    }
}

impl From<Error> for Status {
    fn from(error: Error) -> Self {
        let (name, _, code) = error.code.forms();
        let mut status = Status::new(code, error.message);
        status.metadata_mut().insert(CODE_KEY, MetadataValue::from_static(name));
        status
    }
}

impl From<Status> for Error {
    fn from(status: Status) -> Self {
        Self::sent_by_server(&status).unwrap_or_else(|| match status.code() {
            Code::OutOfRange => Self::new(ErrorCode::TooLarge, status.message()),
            _ => Self::unavailable(format!("the connection failed: {}", root_cause(&status))),
        })
    }
}

fn root_cause(status: &Status) -> String {
    let causes = std::iter::successors(std::error::Error::source(status), |cause| cause.source());
    causes.last().map_or_else(|| status.message().to_owned(), ToString::to_string)
}

impl From<Error> for proto::Error {
    fn from(error: Error) -> Self {
        Self { code: error.code.name().to_owned(), message: error.message }
    }
}

impl From<proto::Error> for Error {
    fn from(error: proto::Error) -> Self {
        Self::new(ErrorCode::from_name(&error.code).unwrap_or(ErrorCode::Internal), error.message)
    }
}

#[cfg(test)]
mod tests {
    use super::ErrorCode::*;
    use super::*;

    #[test]
    fn every_code_survives_each_way_of_sending_it() {
        let blamed = [
            InvalidArgument,
            Unauthenticated,
            PermissionDenied,
            NotFound,
            MethodNotAllowed,
            AlreadyExists,
            TooLarge,
        ];
        for code in blamed.into_iter().chain([Overloaded, Unavailable, DeadlineExceeded, Internal])
        {
            let error = Error::new(code, "do otherwise");
            assert_eq!(Error::from(Status::from(error.clone())), error);
            assert_eq!(Error::from(proto::Error::from(error.clone())), error);
            assert_eq!(serde_json::to_value(code).unwrap(), code.name());
            assert_eq!(code.blames_request(), blamed.contains(&code));
        }
    }

    #[test]
    fn a_status_from_the_transport_is_not_taken_for_a_servers_refusal() {
        let status = Status::resource_exhausted("too many streams");
        assert_eq!(Error::sent_by_server(&status), None);
        assert_eq!(Error::from(status).code, Unavailable);
    }
}
