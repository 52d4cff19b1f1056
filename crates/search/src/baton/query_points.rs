//! A query as the index sees it. Each holder works that out once.

use std::cell::OnceCell;
use std::sync::Arc;

use trellis_routing::RoutingLayout;

use crate::baton::Baton;

#[derive(Clone, Debug)]
pub(crate) struct QueryPoints {
    /// Whether they were made with a frame. A collection that was created empty may gain one.
    is_framed: bool,
    point: Arc<[f32]>,
    /// The point that the query would have if it were saved. Most later holders never need it.
    own: OnceCell<Arc<[f32]>>,
}

impl Baton {
    pub fn point(&self, layout: &RoutingLayout) -> Arc<[f32]> {
        let known = self.points(layout).map(|known| known.point.clone());
        known.unwrap_or_else(|| layout.space.query_point(&self.query.vector).into())
    }

    /// The point that the query would have if it were saved.
    pub fn own_point(&self, layout: &RoutingLayout) -> Arc<[f32]> {
        let rounded = || layout.rounded_point(&self.query.vector).map(Arc::from);
        let make = || rounded().unwrap_or_else(|| self.point(layout));
        self.points(layout).map_or_else(make, |known| known.own.get_or_init(make).clone())
    }

    /// `None` if those that are known are of another frame.
    fn points(&self, layout: &RoutingLayout) -> Option<&QueryPoints> {
        let is_framed = layout.space.frame().is_some();
        let known = self.visit.points.get_or_init(|| {
            let point = layout.space.query_point(&self.query.vector).into();
            QueryPoints { is_framed, point, own: OnceCell::new() }
        });
        (known.is_framed == is_framed).then_some(known)
    }
}
