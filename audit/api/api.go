// Package api speaks to Trellis from outside: over HTTP and JSON, and through its command line.
package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"time"
)

var transport = &http.Transport{
	DialContext:         (&net.Dialer{Timeout: 500 * time.Millisecond}).DialContext,
	MaxIdleConnsPerHost: 256,
}

var client = &http.Client{Transport: transport}

// ErrMalformed marks a reply that is not what the interface describes.
var ErrMalformed = errors.New("malformed reply")

// StatusError is a reply other than 200.
type StatusError struct {
	Status int
	Body   string
}

func (e *StatusError) Error() string { return fmt.Sprintf("%d %s", e.Status, e.Body) }

// StatusOf returns the HTTP status with which a call ended, or zero if no usable reply came.
func StatusOf(err error) int {
	var reply *StatusError
	switch {
	case err == nil:
		return http.StatusOK
	case errors.As(err, &reply):
		return reply.Status
	}
	return 0
}

// NeverSent reports whether a call failed before it had a connection.
func NeverSent(err error) bool {
	var op *net.OpError
	return errors.As(err, &op) && op.Op == "dial"
}

// NotTaken reports whether an error promises that the call changed nothing.
func NotTaken(err error) bool {
	var reply *StatusError
	if errors.As(err, &reply) {
		return reply.Status/100 == 4 || reply.Status == http.StatusServiceUnavailable
	}
	return NeverSent(err)
}

// Call makes one request, and never repeats it. The request and the reply may each be nil.
func Call(method, url string, patience time.Duration, request, reply any) error {
	return CallAs(os.Getenv(KeyVariable), method, url, patience, request, reply)
}

// CallAs is Call with the given API key, or with none.
func CallAs(key, method, url string, patience time.Duration, request, reply any) error {
	var body bytes.Buffer
	if request != nil {
		if err := json.NewEncoder(&body).Encode(request); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, method, url, &body)
	if err != nil {
		return err
	}
	req.Header.Set("Content-Type", "application/json")
	if key != "" {
		req.Header.Set("Authorization", "Bearer "+key)
	}
	response, err := client.Do(req)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return &StatusError{response.StatusCode, string(text)}
	}
	if reply != nil && json.Unmarshal(text, reply) != nil {
		return fmt.Errorf("%w: %.200s", ErrMalformed, text)
	}
	return nil
}

// Status is the reply to GET /v1/cluster.
type Status struct {
	Servers    []Server
	Partitions []Partition
	Format     int
	Warnings   []string
}

// Server is one server of a Status.
type Server struct {
	ID           int
	URL          string
	Zone         string
	NewestFormat int `json:"newest_format"`
}

// Partition is one partition of a Status.
type Partition struct {
	ID            int
	Collection    string
	Replicas      []int
	Serving       []int
	ReadReplicas  []int `json:"read_replicas"`
	Leader        *int
	Reassignments int
}

// GetStatus asks one server about the cluster.
func GetStatus(url string) (*Status, error) {
	status := &Status{}
	return status, Call("GET", url+"/v1/cluster", 5*time.Second, nil, status)
}

// URL returns the address that a server advertises.
func (s *Status) URL(id int) string {
	for _, server := range s.Servers {
		if server.ID == id {
			return server.URL
		}
	}
	return fmt.Sprintf("unlisted server %d", id)
}

// Drain asks for a server to be drained, and reports whether it has been removed.
func Drain(url string, server int) (removed bool, err error) {
	var reply struct{ Removed bool }
	err = Call("POST", fmt.Sprintf("%s/v1/servers/%d/drain", url, server), 10*time.Second, nil, &reply)
	return reply.Removed, err
}

// Revive tells the server at a URL to revive what has lost a majority's disks, and to do without some servers.
// It waits until that server is a member.
func Revive(url string, without ...int) error {
	return Await(time.Minute, func() error {
		var health struct{ Server *int }
		if err := Call("GET", url+"/healthz", 5*time.Second, nil, &health); err != nil {
			return err
		} else if health.Server == nil {
			return fmt.Errorf("%s has not joined", url)
		}
		order := map[string][]int{"without": append([]int{}, without...)}
		return Call("POST", fmt.Sprintf("%s/v1/servers/%d/revive", url, *health.Server), 10*time.Second, order, nil)
	})
}

// Ready returns nil if a server says that it is ready.
func Ready(url string) error {
	if err := Call("GET", url+"/readyz", 5*time.Second, nil, nil); err != nil {
		return fmt.Errorf("%s is not ready: %w", url, err)
	}
	return nil
}

// Healthy returns nil if every server is ready, and every partition has a leader and three
// replicas that serve.
func Healthy(urls []string) error {
	for _, url := range urls {
		if err := Ready(url); err != nil {
			return err
		}
	}
	status, err := GetStatus(urls[0])
	if err != nil {
		return err
	}
	for _, p := range status.Partitions {
		if p.Leader == nil || len(p.Replicas) != 3 || !includes(p.Serving, p.Replicas) {
			return fmt.Errorf("partition %d has replicas %v, of which %v serve", p.ID, p.Replicas, p.Serving)
		}
	}
	return nil
}

func includes(all, some []int) bool {
	found := 0
	for _, a := range all {
		for _, b := range some {
			if a == b {
				found++
			}
		}
	}
	return found == len(some)
}

// Await repeats try until it succeeds, or returns its last error once patience has run out.
func Await(patience time.Duration, try func() error) error {
	for end := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		if err := try(); err == nil || time.Now().After(end) {
			return err
		}
	}
}

// Binary is the path of the trellis program.
type Binary string

// Run runs a command, and returns its standard output even if it fails.
func (b Binary) Run(patience time.Duration, args ...string) ([]byte, error) {
	var stderr bytes.Buffer
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	command := exec.CommandContext(ctx, string(b), args...)
	command.Stderr = &stderr
	out, err := command.Output()
	if err != nil {
		lines := strings.Split(strings.TrimSpace(stderr.String()), "\n")
		err = fmt.Errorf("trellis %s: %w: %s", args[0], err, lines[len(lines)-1])
	}
	return out, err
}
