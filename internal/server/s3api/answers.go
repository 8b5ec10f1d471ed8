package s3api

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/xml"
	"fmt"
	"hash/crc32"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/server/edge"
)

// ContentType is that of every body but an object's.
const ContentType = "application/xml"

// Location is the answer to GetBucketLocation. It stands for us-east-1, though any region is served.
const Location = xml.Header + `<LocationConstraint xmlns="http://s3.amazonaws.com/doc/2006-03-01/"></LocationConstraint>`

func marshal(value any) []byte {
	body, _ := xml.Marshal(value) // our own types always encode
	return append([]byte(xml.Header), body...)
}

// etag returns the same tag as the plain API does. Clients take only 32 hexadecimal digits for an MD5.
func etag(version readgate.Shown) string {
	return `"` + strconv.FormatUint(uint64(version), 10) + `"`
}

// mergedTag answers an upload that was merged. S3's clients expect a tag, and this one names no version, since none has their text.
func mergedTag(position readgate.Position) string { return fmt.Sprintf(`"%d.merged"`, position) }

// listedTag is etag for a listing. All the shards of one commit have one version, so a client that needs it gets a hash of the name too.
// There is no hyphen, since s3cmd would then ask for each MD5, and copy from a file that had that sum before it was overwritten.
func (r *Request) listedTag(shard string, version readgate.Shown) string {
	if !r.NeedsOwnTags {
		return etag(version)
	}
	return fmt.Sprintf(`"%d%s%016x"`, uint64(version), edge.TagNameMark, xxh3.HashString(shard))
}

func date(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.000Z") }

// Checksum returns the X-Amz-Checksum-Crc32 of some content.
func Checksum(content []byte) string {
	return base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(content)))
}

// Copied returns the answer to a CopyObject.
func Copied(version readgate.Shown, at time.Time) []byte {
	return marshal(struct {
		XMLName            xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ CopyObjectResult"`
		ETag, LastModified string
	}{ETag: etag(version), LastModified: date(at)})
}
