package s3api

// A listing records one folder, and so must not seem to speak for another that is mounted inside it.
// A level shows the mount as a subfolder, which is there for ever and needs no record. Any deeper listing is refused.

import (
	"slices"
	"strings"

	"readgate/internal/gateway"
	"readgate/internal/server/api"
)

// mountedFolders returns the subfolders that lead to inner places, of those that a page and its successors must show.
// They are named as if they were in the request's own place.
func (r *Request) mountedFolders(request gateway.ListRequest) (names []string, _ *api.Problem) {
	if r.Inner != nil && !request.Shallow {
		return nil, api.Problemf(api.BadRequest, "The objects beneath 's3:/%s' are kept apart from the rest: list one folder at a time, with the Delimiter /.", r.Inner[0])
	}
	for _, path := range r.Inner {
		subfolder, _, _ := strings.Cut(path[len(r.FolderPath()):], "/")
		if name := request.Prefix + subfolder + "/"; strings.HasPrefix(name, request.Stem) && name > request.After {
			names = append(names, name)
		}
	}
	return names, nil
}

// withFolders returns a page's names together with the folders that fall on that page.
func withFolders(page, folders []string, more bool) []string {
	if more {
		folders = slices.DeleteFunc(folders, func(name string) bool { return name > page[len(page)-1] })
	}
	names := slices.Concat(page, folders)
	slices.Sort(names)
	return slices.Compact(names)
}
