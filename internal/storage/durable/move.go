package durable

import "os"

// A Place is a name in an open folder. Move and Swap are for many files at a time, so they leave it to the caller to sync both folders.
type Place struct {
	Folder *os.File
	Name   string
}

// Move renames a file in one step, unless something has the new name.
func Move(from, to Place) error { return rename(from, to, noReplace) }

// Swap gives each of two files the other's name, in one step.
func Swap(a, b Place) error { return rename(a, b, exchange) }
