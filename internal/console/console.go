// Package console embeds the web console: static files that use only the public HTTP API.
package console

import (
	"cmp"
	"embed"
	"net/http"
	"strings"
)

// Path is the URL path of the console.
const Path = "/console/"

// contentSecurityPolicy allows only the console's own files, and makes the browser reject every
// assignment of a string as markup. Further origins for connect-src can follow it.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'; connect-src 'self'"

//go:embed assets
var assets embed.FS

// ServeAsset serves the requests below Path. The console may connect to its own origin, and to machineOrigins.
func ServeAsset(w http.ResponseWriter, r *http.Request, machineOrigins []string) {
	w.Header().Set("Content-Security-Policy", strings.Join(append([]string{contentSecurityPolicy}, machineOrigins...), " "))
	w.Header().Set("Referrer-Policy", "same-origin")
	http.ServeFileFS(w, r, assets, "assets/"+cmp.Or(strings.TrimPrefix(r.URL.Path, Path), "index.html"))
}
