package endtoend

import (
	"testing"

	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

func TestMain(m *testing.M) { clustertest.RunTests(m) }
