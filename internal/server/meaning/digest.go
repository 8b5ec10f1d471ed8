package meaning

import (
	"bytes"
	"crypto/md5"  //nolint:gosec // clients choose it, to find damage
	"crypto/sha1" //nolint:gosec // as above
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/hex"
	"hash"
	"hash/crc32"
	"hash/crc64"
	"slices"
	"strings"

	"readgate/internal/server/api"
)

// algorithms are named as in RFC 9530, where it has them.
var algorithms = map[string]func() hash.Hash{
	"md5": md5.New, "sha": sha1.New, "sha-256": sha256.New, "sha-512": sha512.New,
	"crc32":     func() hash.Hash { return crc32.NewIEEE() },
	"crc32c":    func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) },
	"crc64nvme": func() hash.Hash { return crc64.New(crc64.MakeTable(0x9a6c9329ac4bc9b5)) },
}

// A digest is what a header says of the body.
type digest struct {
	header, algorithm string
	sum               []byte
}

func (d digest) matches(body []byte) bool {
	h := algorithms[d.algorithm]()
	h.Write(body)
	return bytes.Equal(h.Sum(nil), d.sum)
}

// HasDigests reports whether checking the body will take time in proportion to its size.
func (r *Request) HasDigests() bool { return len(r.digests) > 0 }

// noteDigests takes a header's digest by an algorithm. Without one, the value is a list of algorithm=digest.
func (r *Request) noteDigests(algorithm, header, value string) *api.Problem {
	if algorithm != "" {
		return r.noteDigest(algorithm, header, value)
	}
	for _, member := range members(value) {
		member, _, _ = strings.Cut(member, ";")
		algorithm, text, _ := strings.Cut(member, "=")
		if p := r.noteDigest(strings.ToLower(strings.TrimSpace(algorithm)), header, strings.Trim(text, `:" `)); p != nil {
			return p
		}
	}
	return nil
}

// noteDigest keeps one digest for each algorithm, which bounds the work that a request can ask for.
func (r *Request) noteDigest(algorithm, header, text string) *api.Problem {
	newHash := algorithms[algorithm]
	switch {
	case newHash == nil, text == "UNSIGNED-PAYLOAD":
		return nil
	case strings.HasPrefix(text, "STREAMING-"): // the body is in S3's own chunks
		return headers["x-amz-trailer"].refuse(header, text)
	}
	size := newHash().Size()
	sum, err := hex.DecodeString(text)
	if err != nil || len(sum) != size {
		sum, err = base64.RawStdEncoding.DecodeString(strings.TrimRight(text, "="))
	}
	i := slices.IndexFunc(r.digests, func(d digest) bool { return d.algorithm == algorithm })
	if err != nil || len(sum) != size || i >= 0 && !bytes.Equal(r.digests[i].sum, sum) {
		return api.Problemf(api.BadRequest, "Nothing was written, because %s has a digest that is malformed or contradicts another: send the body's %s in base64, or leave it out.", header, algorithm)
	}
	if i < 0 {
		r.digests = append(r.digests, digest{header, algorithm, sum})
	}
	return nil
}
