// Command hypermesh runs and operates a relay of the mesh, publishes epochs, and sends and reads messages.
package main

import (
	"os"

	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/command"
)

func main() { os.Exit(cli.Execute(command.NewRoot())) }
