package browsertest

import (
	"testing"

	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

func TestConsoleLinksToTheNewHome(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	page, newURL := openConsole(c), c.Processes[1].APIURL
	c.RunCommand("account export alice --out alice.export --to " + newURL)
	page.waitForText("#new-home", newURL)
	page.expectValue(`document.querySelector("#new-home").href`, newURL+"/console/")
}
