package cluster

// A Version names a format of all that nodes send each other and store. A cluster speaks one version, whatever
// builds its nodes run, until an operator finalizes the next. CONTRIBUTING.md says how a version is added.
type Version uint8

// The versions that this build can speak.
const (
	OldestVersion Version = 9
	NewestVersion Version = 10
)

// Version returns the version that the node speaks. It may make only what every build for that version
// can read. It never goes down, and the node's directory was labelled with it before it went up.
func (d *Directory) Version() Version { return max(OldestVersion, Version(d.version.Load())) }

// Speak sets the version that the node speaks.
func (d *Directory) Speak(v Version) { d.version.Store(uint32(v)) }
