package api

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
)

// The variables from which the trellis program, and this package, learn how to reach a secured cluster.
const (
	CAVariable  = "TRELLIS_CA"
	KeyVariable = "TRELLIS_API_KEY"
)

// TrustAuthority makes calls trust the certificate that CAVariable names, if it is set. It must
// come before the first call.
func TrustAuthority() error {
	path := os.Getenv(CAVariable)
	if path == "" {
		return nil
	}
	pem, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(pem) {
		return fmt.Errorf("%s holds no certificate", path)
	}
	transport.TLSClientConfig = &tls.Config{RootCAs: roots}
	return nil
}
