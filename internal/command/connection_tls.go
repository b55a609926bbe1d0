package command

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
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

// pinCertificate trusts only a server that presents a certificate in path. The operator connects by
// a local address, which the certificate does not name, so this replaces the usual verification.
func pinCertificate(path string) (*tls.Config, error) {
	initial, err := smallfile.Read(path)
	verifyConnection := func(state tls.ConnectionState) error {
		current, _ := smallfile.Read(path) // during a renewal, the relay keeps the initial certificate
		for block, rest := pem.Decode(bytes.Join([][]byte{initial, current}, []byte("\n"))); block != nil; block, rest = pem.Decode(rest) {
			if bytes.Equal(block.Bytes, state.PeerCertificates[0].Raw) {
				return nil
			}
		}
		return &tls.CertificateVerificationError{Err: fmt.Errorf("the relay's certificate is not the one in %s", path)}
	}
	return &tls.Config{InsecureSkipVerify: true, VerifyConnection: verifyConnection}, err
}
