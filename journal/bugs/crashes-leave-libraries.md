# Each crash left a copy of a native library

LZ4's loader unpacks 151 KB into the temporary folder, and deletes that only at a clean exit. A kill while RocksDB's was being unpacked left that one too.

`NativeLibrary` now deletes LZ4's copy as soon as it is loaded. The loader does not give its name, so it is read from `/proc/self/maps`, and other systems keep the leak.
Comparing the folder before and after would delete the copy of a node that starts at the same moment. A start also deletes its user's abandoned folders for RocksDB's.

`NativeLibraryTest` halts a JVM, and looks at its folder.
