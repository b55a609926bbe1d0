// Package clustertest starts clusters of real relay processes for the tests of the API and of the console.
package clustertest
