// The example of docs/qdrant.md with Qdrant's Go client, and the older calls that Python's client no longer has.
// It takes a server's port, and prints each reply as a line of JSON.
package main

import (
	"context"
	"encoding/json"
	"log"
	"os"
	"strconv"

	"github.com/qdrant/go-client/qdrant"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func show(hits []*qdrant.ScoredPoint) {
	rows := [][]any{}
	for _, hit := range hits {
		rows = append(rows, []any{hit.Id.GetNum(), hit.Score, hit.Payload["price"].GetIntegerValue()})
	}
	must(0, json.NewEncoder(os.Stdout).Encode(rows))
}

func main() {
	ctx, name := context.Background(), "shop"
	client := must(qdrant.NewClient(&qdrant.Config{Host: "127.0.0.1", Port: must(strconv.Atoi(os.Args[1]))}))
	vectors := qdrant.NewVectorsConfig(&qdrant.VectorParams{Size: 2, Distance: qdrant.Distance_Cosine})
	must(0, client.CreateCollection(ctx, &qdrant.CreateCollection{CollectionName: name, VectorsConfig: vectors}))
	point := func(id uint64, price int, vector ...float32) *qdrant.PointStruct {
		payload := qdrant.NewValueMap(map[string]any{"price": price})
		return &qdrant.PointStruct{Id: qdrant.NewIDNum(id), Vectors: qdrant.NewVectors(vector...), Payload: payload}
	}
	points := []*qdrant.PointStruct{point(1, 20, 1, 0), point(2, 30, 0, -1), point(3, 40, -3, 4)}
	must(client.Upsert(ctx, &qdrant.UpsertPoints{CollectionName: name, Points: points}))
	all := qdrant.NewWithPayload(true)
	show(must(client.Query(ctx, &qdrant.QueryPoints{CollectionName: name, Query: qdrant.NewQuery(1, 0), WithPayload: all})))

	dear := &qdrant.Filter{Must: []*qdrant.Condition{qdrant.NewRange("price", &qdrant.Range{Gt: qdrant.PtrOf(20.0)})}}
	search := &qdrant.SearchPoints{CollectionName: name, Vector: []float32{1, 0}, Limit: 1, Filter: dear, WithPayload: all}
	older := client.GetPointsClient()
	show(must(older.Search(ctx, search)).Result)
	batch := &qdrant.SearchBatchPoints{CollectionName: name, SearchPoints: []*qdrant.SearchPoints{search}}
	show(must(older.SearchBatch(ctx, batch)).Result[0].Result)
	show(must(older.Recommend(ctx, &qdrant.RecommendPoints{
		CollectionName:  name,
		Positive:        []*qdrant.PointId{qdrant.NewIDNum(1)},
		PositiveVectors: []*qdrant.Vector{qdrant.NewVector(-1, 2)},
		Limit:           1,
	})).Result)
}
