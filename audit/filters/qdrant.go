package filters

// This file makes the same calls through Qdrant's API. That has no partial reply and no outcome for each
// item, so every success is held to be full, or saved.

import (
	"net/http"
	"strings"

	"trellis/audit/history"
)

func (c *Clients) askQdrant(method, path string, request object, result any) error {
	url := strings.Replace(c.AnyURL(), "/v1/", "/", 1) + "/points" + path + "?timeout=2"
	return c.call(method, url, request, &struct{ Result any }{result})
}

func (c *Clients) qdrantWrite(call string, request object) history.Outcome {
	method, path := http.MethodPut, ""
	if call == "delete" {
		method, path, request = http.MethodPost, "/delete", object{"points": request["ids"]}
	}
	outcome := outcomeOf(c.askQdrant(method, path, request, nil))
	c.note("writes by Qdrant's API that were " + string(outcome))
	return outcome
}

func (c *Clients) qdrantSearch(s *Search) error {
	var result struct {
		Points []struct {
			Hit
			Score float64
		}
	}
	request := object{"query": s.Query, "filter": s.Filter.JSON, "limit": s.K, "params": object{"exact": s.Exact}, "with_payload": s.WithPayload}
	if err := c.askQdrant(http.MethodPost, "/query", request, &result); err != nil {
		return err
	}
	for _, p := range result.Points {
		switch c.Space.Metric {
		case "cosine":
			p.Distance = 1 - p.Score
		case "dot":
			p.Distance = -p.Score
		default:
			p.Distance = p.Score * p.Score
		}
		s.Hits = append(s.Hits, p.Hit)
	}
	c.note("searches by Qdrant's API")
	return nil
}

func (c *Clients) qdrantPage(filter Filter, from any, limit int) ([]Point, any, error) {
	var result struct {
		Points []Point
		Next   any `json:"next_page_offset"`
	}
	err := c.askQdrant(http.MethodPost, "/scroll", object{"filter": filter.JSON, "offset": from, "limit": limit}, &result)
	return result.Points, result.Next, err
}
