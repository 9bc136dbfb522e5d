/** The leader's tasks that start child workflows after a commit. Start at {@link ChildStarter}. */
package dev.fermata.core.home.children;
