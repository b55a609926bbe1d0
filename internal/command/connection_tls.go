package command

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"

	"mosaiccommons.example/hypermesh/internal/smallfile"
)

// loadRootCertificates trusts the certificates in path, or those of the system if path is empty.
func loadRootCertificates(path string) (*tls.Config, error) {
	if path == "" {
		return &tls.Config{}, nil
	}
	encoded, err := smallfile.Read(path)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(encoded) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return &tls.Config{RootCAs: roots}, nil
}
