package nodetest

import (
	"archive/zip"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// LoadDisks replaces each node's disk with the folder that has its number as a name. The nodes must be down.
func (c *Cluster) LoadDisks(from fs.FS) error {
	for i := range c.Disks {
		disk, root := vfs.NewCrashableMem(), strconv.Itoa(i)
		err := fs.WalkDir(from, root+"/data", func(name string, entry fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			if entry.IsDir() {
				return disk.MkdirAll(strings.TrimPrefix(name, root), 0o700)
			}
			content, readErr := fs.ReadFile(from, name)
			to, createErr := disk.Create(strings.TrimPrefix(name, root), vfs.WriteCategoryUnspecified)
			if err := errors.Join(readErr, createErr); err != nil {
				return err
			}
			_, err = to.Write(content)
			return errors.Join(err, to.Close())
		})
		if err != nil {
			return err
		}
		c.Disks[i] = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}) // which makes all of it durable
	}
	return nil
}

// SaveDisks writes what LoadDisks reads. The nodes must be down.
func (c *Cluster) SaveDisks(to *zip.Writer) (err error) {
	for i, disk := range c.Disks {
		err = errors.Join(err, save(to, strconv.Itoa(i), disk, "/data"))
	}
	return err
}

func save(to *zip.Writer, root string, disk vfs.FS, name string) error {
	info, err := disk.Stat(name)
	if err != nil {
		return err
	}
	if info.IsDir() {
		children, err := disk.List(name)
		for _, child := range children {
			err = errors.Join(err, save(to, root, disk, name+"/"+child))
		}
		return err
	}
	file, openErr := disk.Open(name)
	entry, createErr := to.Create(root + name)
	if err := errors.Join(openErr, createErr); err != nil {
		return err
	}
	_, err = io.Copy(entry, file)
	return errors.Join(err, file.Close())
}
