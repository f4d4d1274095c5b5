# Read by build.sh, which sets the variables and stages the files.
name: wattlease
version: ${VERSION}
version_schema: none
arch: ${GOARCH}
section: admin
maintainer: The wattlease authors
license: Apache-2.0
description: |
  power manager for supercomputers
  Holds a machine under a hard power cap with expiring leases, and gives
  busy jobs the watts that idle ones do not need.
overrides:
  deb:
    depends:
      - systemd | systemd-sysusers
      - ${DEB_LIBC}
  rpm:
    depends:
      - systemd
      - ${RPM_LIBC}
contents:
  - {src: "${STAGE}", dst: /usr, type: tree, expand: true}
scripts:
  postinstall: packaging/scripts/postinst.sh
  preremove: packaging/scripts/prerm.sh
