package endtoend

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"os"
	"testing"

	"mosaiccommons.example/hypermesh/internal/api/apitest"
)

func TestCommandsTrustARenewedCertificate(t *testing.T) {
	c := startCluster(t, 3)
	home := c.findHome("bob")
	c.enableTLS(home)
	expectBody := followInbox(c, "--dir", string(home.KeysDirectory), "--token", home.Accounts["bob"])
	c.runCommand("send --timeout 1m --from alice --to bob before")
	expectBody("before")

	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	apitest.RequireNoError(t, err)
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, publicKey, privateKey)
	apitest.RequireNoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	apitest.RequireNoError(t, err)
	for name, block := range map[string]*pem.Block{"tls.crt": {Type: "CERTIFICATE", Bytes: certificate}, "tls.key": {Type: "PRIVATE KEY", Bytes: key}} {
		apitest.RequireNoError(t, os.WriteFile(home.KeysDirectory.Resolve(name), pem.EncodeToMemory(block), 0o600))
	}
	c.runCommand("send --timeout 1m --from bob --to bob renewed --dir", string(home.KeysDirectory), "--token", home.Accounts["bob"])
	expectBody("renewed")
	c.restartRelay(home.Index)
	c.runCommand("send --timeout 1m --from alice --to bob reconnected")
	expectBody("reconnected")
}
