package network

import (
	"testing"

	"mosaiccommons.example/hypermesh/internal/lab/faulttest"
)

func TestMain(m *testing.M) { faulttest.RunTests(m) }
