package s3api

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/xml"
	"hash/crc32"
	"strconv"
	"time"

	"readgate"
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
