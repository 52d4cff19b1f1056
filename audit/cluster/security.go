package cluster

import (
	"os"
	"path/filepath"
	"strings"
	"time"

	"trellis/audit/api"
)

const host = "127.0.0.1"

func (c *Cluster) certs() string { return filepath.Join(c.Dir, "certs") }
func (c *Cluster) keys() string  { return filepath.Join(c.Dir, "keys") }

func (c *Cluster) scheme() string {
	if c.TLS {
		return "https://"
	}
	return "http://"
}

// secure makes a certificate and API keys, and has this process and its children use them.
func (c *Cluster) secure() (err error) {
	if _, err := c.Binary.Run(time.Minute, "certs", "--dir", c.certs(), host); err != nil {
		return err
	}
	if c.ReadOnlyKey, err = c.newKey("read-only"); err != nil {
		return err
	}
	key, err := c.newKey("read-write")
	if err != nil {
		return err
	}
	os.Setenv(api.KeyVariable, key)
	os.Setenv(api.CAVariable, filepath.Join(c.certs(), "ca.pem"))
	return api.TrustAuthority()
}

func (c *Cluster) newKey(right string) (string, error) {
	out, err := c.Binary.Run(time.Minute, "key", right, "--file", c.keys())
	return strings.TrimSpace(string(out)), err
}
