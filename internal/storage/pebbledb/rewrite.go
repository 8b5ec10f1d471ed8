package pebbledb

import (
	"context"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble 2.1 panics if any read fails once it has begun to copy a file of values. It creates the
// copy's file before that, and takes a failure there calmly. So the whole original is read at that point.

const rewriteCategory vfs.DiskWriteCategory = "pebble-blob-file-rewrite"

// Pebble exports no reader for the index of a file of values. This is the layout of FormatValueSeparation.
const indexHeaderBytes, offsetsColumn = 4, 1

// checkRewritten reads every block of the files that are being rewritten.
func (c checkedValues) checkRewritten() error {
	for path := range c.rewritten.Range {
		err := c.readBlocks(path.(string))
		if _, still := c.rewritten.Load(path); err != nil && still { // another rewrite may have ended, and deleted its original
			return err
		}
	}
	return nil
}

func (c checkedValues) readBlocks(path string) error {
	file, err := c.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return err
	}
	reader, err := blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	if err != nil {
		return err
	}
	index, err := reader.ReadIndexBlock(context.Background(), block.NoReadEnv, nil)
	if err != nil {
		return err
	}
	defer index.Release()
	var columns colblk.BlockDecoder
	columns.Init(index.BlockData(), indexHeaderBytes)
	offsets := colblk.DecodeColumn(&columns, offsetsColumn, columns.Rows()+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	var data []byte
	for i := 0; i < columns.Rows() && err == nil; i++ {
		data = append(data[:0], make([]byte, offsets.At(i+1)-offsets.At(i))...)
		_, err = file.ReadAt(data, int64(offsets.At(i)))
	}
	return err
}
