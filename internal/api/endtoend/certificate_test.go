package endtoend

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
	"mosaiccommons.example/hypermesh/internal/config"
)

func TestCommandsTrustARenewedCertificate(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	home := c.FindHome("bob")
	enableTLS(c, home)
	expectBody := followInbox(c, "--dir", string(home.KeysDirectory), "--token", home.Accounts["bob"])
	c.RunCommand("send --timeout 1m --from alice --to bob before")
	expectBody("before")

	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	apitest.RequireNoError(t, err)
	template := &x509.Certificate{NotBefore: time.Now(), NotAfter: time.Now().Add(time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	apitest.RequireNoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	apitest.RequireNoError(t, err)
	for name, block := range map[string]*pem.Block{"tls.crt": {Type: "CERTIFICATE", Bytes: certificate}, "tls.key": {Type: "PRIVATE KEY", Bytes: key}} {
		apitest.RequireNoError(t, os.WriteFile(home.KeysDirectory.Resolve(name), pem.EncodeToMemory(block), 0o600))
	}
	c.RunCommand("send --timeout 1m --from bob --to bob renewed --dir", string(home.KeysDirectory), "--token", home.Accounts["bob"])
	expectBody("renewed")
	c.RestartRelay(home.Index)
	c.RunCommand("send --timeout 1m --from alice --to bob reconnected")
	expectBody("reconnected")
}

func listCertificateProblems(status client.RelayStatus) (codes string) {
	for _, listed := range status.ProblemDetails {
		if code, isFound := strings.CutPrefix(listed.Code, "certificate_"); isFound {
			codes += code
		}
	}
	return codes
}

func TestDamagedCertificateLeavesCommandsWorkingUntilItIsRepaired(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	home := c.FindHome("bob")
	url, _ := enableTLS(c, home)
	path, trustedPath := home.KeysDirectory.Resolve("tls.crt"), filepath.Join(t.TempDir(), "trusted.crt")
	intact, err := os.ReadFile(path)
	apitest.RequireNoError(t, errors.Join(err, os.WriteFile(trustedPath, intact, 0o600), os.Truncate(path, 100)))
	waitForProblems := func(expected string) {
		waitForLocalStatus(c, home.Index, "the certificate's problems are "+expected, func(status client.RelayStatus) bool {
			return status.Ready && listCertificateProblems(status) == expected
		})
	}
	remoteArguments := []string{url, "--token", home.Accounts["bob"], "--ca-file", trustedPath}

	waitForProblems("unusable")
	c.RunCommand("inbox bob --url", remoteArguments...) // the previous certificate is still served
	c.KillRelay(home.Index)
	apitest.RequireNoError(t, errors.Join(os.Remove(path), home.Start()))
	waitForProblems("unusable")
	c.RunCommand("account list --dir", string(home.KeysDirectory))
	apitest.RequireNoError(t, os.WriteFile(path, intact, 0o600))
	waitForProblems("")
	c.RunCommand("inbox bob --url", remoteArguments...)

	apitest.RequireNoError(t, os.WriteFile(home.KeysDirectory.Resolve(config.AdminTokenFile), []byte("another relay's"), 0o600))
	c.ExpectFailure("not this directory's relay", "status --dir", string(home.KeysDirectory))
}
