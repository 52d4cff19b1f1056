//! The gRPC service of `trellis.proto`.

use std::sync::Arc;

use axum::response::Response as HttpResponse;
use futures::{StreamExt, TryStreamExt};
use tonic::codegen::BoxStream;
use tonic::{Request, Response, Status, Streaming};
use trellis_api::proto::trellis_server::{Trellis, TrellisServer};
use trellis_api::proto::*;
use trellis_api::{Error, Id, Result, limits};

use super::call::Call;
use super::pieces::{self, MAX_WHOLE_FLOATS};
use super::stream::Answers;
use crate::reads::exports::Copier;
use crate::reads::replica_scan;
use crate::service::Service;

pub type GrpcResult<T> = Result<Response<T>, Status>;

pub struct Grpc(Arc<Service>);

pub fn server(service: Arc<Service>) -> TrellisServer<Grpc> {
    TrellisServer::new(Grpc(service)).max_decoding_message_size(limits::MAX_BODY_BYTES)
}

/// Gives the response to a large get its real body. Tonic would encode that whole, so the handler
/// passes it round tonic, as an extension.
pub fn finish(mut response: HttpResponse, call: &Call) -> HttpResponse {
    if let Some(large) = response.extensions_mut().remove::<GetReply>() {
        *response.body_mut() = pieces::encode(large, call);
    }
    response
}

fn named(server: Option<u32>) -> Result<u32, Error> {
    server.ok_or_else(|| Error::invalid("name a `server`"))
}

fn reply<T>(result: Result<impl Into<T>>) -> GrpcResult<T> {
    Ok(Response::new(result?.into()))
}

/// Splits a request into its call and its message.
fn open<T>(request: Request<T>) -> (Call, T) {
    let (_, mut extensions, message) = request.into_parts();
    (extensions.remove().expect("its connection adds one"), message)
}

/// What a caller that lists ids can keep of their points. A `trellis export` of format 9 or before does not say.
/// One from before payloads is known by its first call, which has no cursor.
fn copier(request: &Request<ListIdsRequest>) -> Result<Copier> {
    let agent = request.metadata().get("user-agent");
    let is_rust = agent.is_some_and(|agent| agent.as_bytes().starts_with(b"tonic/"));
    match request.get_ref() {
        &ListIdsRequest { copies_format: Some(format @ 1..), .. } => Ok(Copier::OfFormat(format)),
        ListIdsRequest { copies_format: None, from: 0, cursor: None, .. } if is_rust => {
            Err(Error::invalid(
                "this client is from before payloads, and would leave them out; use the `trellis` that the servers run, or begin with an empty `cursor`",
            ))
        }
        ListIdsRequest { copies_format: None, .. } if is_rust => Ok(Copier::Unstated),
        _ => Ok(Copier::None),
    }
}

/// A decoded name keeps the room of any longer one that came before it in its message. Use this in
/// the calls that go on after the message's charge has been replaced.
fn compact(name: String) -> Box<str> {
    name.into()
}

#[tonic::async_trait]
impl Trellis for Grpc {
    async fn create_collection(
        &self,
        request: Request<CreateCollectionRequest>,
    ) -> GrpcResult<Collection> {
        let CreateCollectionRequest { collection, settings } = request.into_inner();
        reply(self.0.create_collection(&collection, settings.unwrap_or_default().try_into()?).await)
    }

    async fn get_collection(&self, request: Request<CollectionName>) -> GrpcResult<Collection> {
        reply(self.0.collection(&request.get_ref().collection).await)
    }

    async fn update_collection(
        &self,
        request: Request<UpdateCollectionRequest>,
    ) -> GrpcResult<Collection> {
        let name = request.get_ref().collection.clone();
        reply(self.0.update_collection(&name, request.into_inner().try_into()?).await)
    }

    async fn delete_collection(
        &self,
        request: Request<DeleteCollectionRequest>,
    ) -> GrpcResult<Collection> {
        let DeleteCollectionRequest { collection, force } = request.into_inner();
        reply(self.0.delete_collection(&collection, force).await)
    }

    async fn list_collections(&self, _: Request<Empty>) -> GrpcResult<CollectionList> {
        let collections = self.0.collections().await?.collections.into_iter().map(Into::into);
        Ok(Response::new(CollectionList { collections: collections.collect() }))
    }

    async fn switch_aliases(&self, request: Request<SwitchAliasesRequest>) -> GrpcResult<Empty> {
        let change = |(alias, name): (_, String)| (alias, (!name.is_empty()).then_some(name));
        let changes = request.into_inner().aliases.into_iter().map(change).collect();
        reply(self.0.switch_aliases(changes).await.map(|()| Empty {}))
    }

    async fn list_aliases(&self, _: Request<Empty>) -> GrpcResult<AliasList> {
        reply(self.0.aliases().await)
    }

    async fn upsert(&self, request: Request<UpsertRequest>) -> GrpcResult<WriteReply> {
        let (call, mut request) = open(request);
        request.collection = compact(request.collection).into();
        if request.fill.is_some() || request.spares_members {
            return reply(self.0.upsert_rows(&call, request).await);
        }
        reply(self.0.upsert(&call, &request.collection, request.points).await)
    }

    async fn begin_fill(&self, request: Request<CollectionName>) -> GrpcResult<Fill> {
        reply(
            self.0.begin_fill(&request.into_inner().collection).await.map(|number| Fill { number }),
        )
    }

    async fn merge(&self, request: Request<UpsertRequest>) -> GrpcResult<WriteReply> {
        let (call, UpsertRequest { collection, points, fill, spares_members }) = open(request);
        if fill.is_some() || spares_members {
            return Err(Error::invalid("`fill` and `spares_members` are only for `Upsert`").into());
        }
        reply(self.0.merge(&call, &compact(collection), points).await)
    }

    async fn set_payload(&self, request: Request<SetPayloadRequest>) -> GrpcResult<WriteReply> {
        let (call, SetPayloadRequest { collection, points }) = open(request);
        reply(self.0.set_payload(&call, &compact(collection), points).await)
    }

    async fn delete(&self, request: Request<IdsRequest>) -> GrpcResult<WriteReply> {
        let (call, mut request) = open(request);
        let (versions, (collection, ids)) =
            (std::mem::take(&mut request.versions), request.into_parts());
        reply(
            self.0
                .delete(&call, &compact(collection), trellis_api::DeleteRequest { ids, versions })
                .await,
        )
    }

    async fn get(&self, request: Request<IdsRequest>) -> GrpcResult<GetReply> {
        let (call, (collection, ids)) = open(request.map(IdsRequest::into_parts));
        let found = self.0.get(&call, &compact(collection), ids).await?;
        if pieces::floats(&found) <= MAX_WHOLE_FLOATS {
            return Ok(Response::new(found));
        }
        let mut response = Response::new(GetReply::default());
        response.extensions_mut().insert(found);
        Ok(response)
    }

    async fn list_ids(&self, request: Request<ListIdsRequest>) -> GrpcResult<IdPage> {
        let copier = copier(&request)?;
        let (call, ListIdsRequest { collection, from, allow_partial, cursor, .. }) = open(request);
        let from = (cursor.as_deref() != Some("")).then(|| Id::of(from, cursor));
        reply(self.0.list_ids(&call, &collection, from, allow_partial, copier).await)
    }

    async fn note_export(&self, request: Request<ExportedPart>) -> GrpcResult<Empty> {
        let (call, part) = open(request);
        reply(self.0.note_export(&call, part).await.map(|()| Empty {}))
    }

    async fn scroll(&self, request: Request<ScrollRequest>) -> GrpcResult<PointPage> {
        let (
            call,
            ScrollRequest { collection, filter, from, limit, deadline_ms, order_by, descending },
        ) = open(request);
        let from = from.filter(|from| !from.is_empty()).map(Id::String);
        let request =
            trellis_api::ScrollRequest { filter, from, limit, deadline_ms, order_by, descending };
        reply(self.0.scroll(&call, &collection, request).await)
    }

    async fn count(&self, request: Request<FilterRequest>) -> GrpcResult<PointCount> {
        let (call, FilterRequest { collection, filter, deadline_ms }) = open(request);
        reply(
            self.0
                .count(&call, &collection, trellis_api::FilterRequest { filter, deadline_ms })
                .await,
        )
    }

    async fn facet(&self, request: Request<FacetRequest>) -> GrpcResult<FacetReply> {
        let (call, FacetRequest { collection, field, filter, limit, deadline_ms }) = open(request);
        let request = trellis_api::FacetRequest { field, filter, limit, deadline_ms };
        reply(self.0.facet(&call, &collection, request).await)
    }

    async fn count_replicas(&self, _: Request<CountReplicasRequest>) -> GrpcResult<PointCount> {
        Err(Status::unimplemented("`ScanReplicas` has replaced this call"))
    }

    async fn scan_replicas(
        &self,
        request: Request<Streaming<ScanStep>>,
    ) -> GrpcResult<BoxStream<ScanReply>> {
        let (call, steps) = open(request);
        let steps = steps.filter_map(|step| std::future::ready(step.ok()));
        let replies = replica_scan::serve(self.0.handle.clone(), call, steps);
        Ok(Response::new(Box::pin(replies.map_err(Status::from))))
    }

    async fn delete_by_filter(&self, request: Request<FilterRequest>) -> GrpcResult<PointCount> {
        let (call, FilterRequest { collection, filter, deadline_ms }) = open(request);
        let request = trellis_api::FilterRequest { filter, deadline_ms };
        reply(self.0.delete_by_filter(&call, &collection, request).await)
    }

    async fn search(&self, request: Request<SearchRequest>) -> GrpcResult<SearchReply> {
        let (call, mut search) = open(request);
        let collection = std::mem::take(&mut search.collection);
        reply(self.0.search(&call, &collection, search.into()).await)
    }

    async fn batch_search(
        &self,
        request: Request<BatchSearchRequest>,
    ) -> GrpcResult<BatchSearchReply> {
        let (call, BatchSearchRequest { collection, searches }) = open(request);
        if searches.iter().any(|one| !one.collection.is_empty() && one.collection != collection) {
            Err(Error::invalid("a batch searches one collection; leave it out of each search"))?;
        }
        let batch = trellis_api::BatchSearchRequest { searches };
        reply(self.0.search_batch(&call, &collection, batch).await)
    }

    async fn search_stream(
        &self,
        request: Request<Streaming<SearchBatch>>,
    ) -> GrpcResult<BoxStream<AnswerBatch>> {
        let (call, searches) = open(request);
        Ok(Response::new(Box::pin(Answers::new(self.0.clone(), call, searches))))
    }

    async fn get_cluster(&self, _: Request<Empty>) -> GrpcResult<ClusterStatus> {
        reply(self.0.cluster().await)
    }

    async fn configure(&self, request: Request<ClusterSettings>) -> GrpcResult<ClusterSettings> {
        reply(self.0.configure(request.into_inner()).await)
    }

    async fn drain(&self, request: Request<DrainRequest>) -> GrpcResult<DrainReport> {
        reply(self.0.drain(named(request.get_ref().server)?).await)
    }

    async fn end_wait(&self, request: Request<WaiverRequest>) -> GrpcResult<WaiverReport> {
        let WaiverRequest { server, without } = request.into_inner();
        reply(self.0.waive(named(server)?, &without, false).await)
    }

    async fn revive(&self, request: Request<WaiverRequest>) -> GrpcResult<WaiverReport> {
        let WaiverRequest { server, without } = request.into_inner();
        reply(self.0.waive(named(server)?, &without, true).await)
    }

    async fn get_usage(&self, request: Request<Empty>) -> GrpcResult<Usage> {
        Ok(Response::new(self.0.usage_for(&open(request).0)))
    }

    async fn get_slow_log(&self, request: Request<SlowLogRequest>) -> GrpcResult<SlowLog> {
        let (call, SlowLogRequest { since_us }) = open(request);
        reply(self.0.slow_log(&call, since_us).await)
    }

    async fn get_times(&self, request: Request<Empty>) -> GrpcResult<Times> {
        reply(self.0.times(&open(request).0).await)
    }

    async fn check(&self, request: Request<CollectionName>) -> GrpcResult<CheckReport> {
        reply(self.0.check(&request.get_ref().collection).await)
    }

    async fn get_routes(&self, request: Request<RoutesRequest>) -> GrpcResult<Routes> {
        let (call, mut request) = open(request);
        request.collection = compact(request.collection).into();
        reply(self.0.routes(&call, request).await)
    }
}
