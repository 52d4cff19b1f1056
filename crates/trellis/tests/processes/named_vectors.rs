//! Named vectors through the Rust client. tests/test_named_vectors.py has the rest.

use trellis_client::{
    Client, CollectionSettings, Id, Outcome, Point, SearchRequest, SparseSettings, Vector,
    VectorSettings,
};

use crate::harness::{Cluster, PATIENT_MS};

#[tokio::test(flavor = "multi_thread")]
async fn an_alias_leads_to_the_named_vectors_of_its_present_collection() {
    let cluster = Cluster::up(4);
    let client = Client::connect(cluster.url(0)).await.unwrap();
    let title = VectorSettings { dim: 2, metric: Default::default(), datatype: Default::default() };
    let settings = CollectionSettings {
        vectors: [("title".into(), title)].into(),
        sparse_vectors: [("words".into(), SparseSettings { idf: true })].into(),
        ..CollectionSettings::new(1)
    };
    for (id, name) in [(0, "blue"), (1, "green")] {
        client.create_collection(name, settings.clone()).await.unwrap();
        let named = Point::new(Id::Integer(id), Vec::new())
            .with_vector("title", Vector::dense(vec![1.0, 2.0]))
            .with_vector("words", Vector::sparse(vec![7], vec![1.0]));
        let results =
            client.upsert(name, vec![named, Point::new(Id::Integer(9), vec![0.0])]).await.unwrap();
        assert!(results.iter().all(|result| result.outcome == Outcome::Saved), "{results:?}");
    }
    let search = async |using: Option<&str>, vector: &[f32], indices: &[u32]| {
        let (using, indices) = (using.map(Into::into), indices.into());
        let search = SearchRequest {
            using,
            indices,
            deadline_ms: PATIENT_MS,
            ..SearchRequest::new(vector.into())
        };
        Vec::from_iter(client.search("live", search).await.unwrap().hits.iter().map(|hit| hit.id))
    };
    for (id, name) in [(0, "blue"), (1, "green")].repeat(3) {
        client.set_alias("live", name).await.unwrap();
        for _ in 0..4 {
            assert_eq!(search(Some("title"), &[0.0, 0.0], &[]).await, [id]);
            assert_eq!(search(Some("words"), &[1.0], &[7]).await, [id]);
            assert_eq!(search(None, &[0.0], &[]).await, [9]);
        }
    }
    client.delete_collection("blue").await.unwrap();
    client.create_collection("blue", settings).await.unwrap();
    client.set_alias("live", "blue").await.unwrap();
    assert!(search(Some("title"), &[0.0, 0.0], &[]).await.is_empty());
}
